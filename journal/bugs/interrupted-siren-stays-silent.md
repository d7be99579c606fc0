# A node that was killed as its siren started never sounded

**Found by:** the developer of the node (a model), by reading.

**Symptom:** A node was stopped or lost power just after it had started `command`, which died before it made a sound. The node
returned while the alert was live, and stayed silent.

**Cause:** The history counted an alarm as sounded once its process had started.

**Fix:** The record also names the process, until that has exited by itself or has run for 3 s. If the next boot finds such a record and the
process is gone, the alarm sounds again if it is live. For cancellations it counts as sounded: discarding its record let a drill's cancellation stop it,
as a tester (a model) showed.

**Rejected:** Recording only after the 3 s. A command outlives a SIGKILL of the node alone, and would get a second player.
Repeating every command that did not exit by itself would sound a 30 s siren again at any restart.

**Cost:** One more write for each alarm. A siren that was cut off in its first 3 s sounds a second time, and so does one whose node was killed
before the write that follows the command's exit.

**Open:** If only the node is killed in those 3 s, and the command finishes before the node returns, the siren sounds twice, as a tester (a model) showed.
The next boot finds the same record and no process, whether the command finished or was killed, and only its parent could have learned which. A repeat is
the lesser error. The installed service kills the command with the node. The test of this case is expected to fail.

**Tried outside the node, and dropped:** A shell as the command's parent, which stays for 30 s if the command has finished and the node is gone. It did outlive
its parent, so the next boot would find it. But it reported a kill and `exit 137` alike, turned a command that cannot start into exit code 127, and dropped
environment variables whose names are not a shell's. It also breaks the promise that no shell runs, and puts a fork and an exec after the last check of the expiry.
A kill between the command's exit and the node's write would still repeat the alarm.

**Test:** `test_restart_repeats_a_command_that_was_killed_as_it_started`. With nine real nodes and a command that took 1.5 s to sound, the two that
were stopped or killed with it stayed silent before the fix, and sounded once after it.

**Later:** The open case is a documented limit: an alarm sounds at least once (`test_command_that_ends_while_its_node_is_down_runs_at_least_once`). See [one warning state](../warning-state.md).
