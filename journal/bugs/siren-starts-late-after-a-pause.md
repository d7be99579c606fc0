# A node that was paused during the spawn sounded an expired alert

**Found by:** the operations campaign, three times. In the last run, 1 of 14,498 sirens started 37.5 s after its alert had arrived.

**Symptom:** The campaign sent SIGSTOP to the node's process about 0.1 s after the receipt. The command started at SIGCONT.

**Cause:** The node checked the expiry, and then built the environment, opened descriptors and pipes, and spawned the command. No disk write or thread lies
in between, but several of these calls release the GIL, and at its first spawn libuv also probes `vfork`. From the check to the command's reading of the clock
took 5.9 ms at the median and 56 ms at most (300 spawns, load 73 on 32 cores). A pause in the node's part of that interval delayed the command without limit.

**Tried and undone** (19d156c): The child checked the deadline again between fork and exec, in its own session. With eight real nodes, `strace` held three in the
spawn's first `pipe2`, where they got SIGSTOP for 34 s, once as processes and once as groups. All six sirens started after 36 s without that check, and none with it.
But `preexec_fn` makes uvloop use `fork` instead of `posix_spawn`, and a fork waits for the lock of every mapping. A tester (a model) froze the data disk: the
quake's own pick left the log's thread in a page fault on SQLite's shared memory, the event loop hung in the fork, and 5 of 6 sirens never sounded. That is far worse.
Without the fork, all six sounded within 0.7 s.

**Rejected:** A wrapper program that checks the time. Python would add its start, and its reads from a disk that may hang, to every alarm. A shell has no
portable monotonic clock, changes the environment, and hides why a command cannot start.

**Partial fix:** If the alert has expired when the spawn returns, the node reads the process's start time from the kernel, and stops a command that began late, as at
a timeout. One that began in time keeps running. The check before the spawn now ends 0.25 s before the expiry, the tolerated error of a clock.
In the same trial with real nodes, all six late commands wrote their first line, and were stopped before their second, 0.5 s later.

**Open:** The late command runs until the resumed node's event loop reaches that check, so a fast one takes effect. No system call both checks a clock and spawns.
The window is the part of the 5.9 ms that precedes the spawn's `clone`. `cancel_command` does not run, because it may announce that the quake was false.

**Test:** `test_command_is_stopped_after_a_pause_only_if_it_started_late` and `test_node_does_not_fork_to_start_a_command`.
`test_alert_that_expires_while_the_node_spawns_the_command_starts_none` is expected to fail.

**Later:** A shell checks the uptime in the child, so a late command does not run (`test_command_runs_after_a_pause_only_if_it_was_spawned_in_time`). See [one warning state](../warning-state.md).
