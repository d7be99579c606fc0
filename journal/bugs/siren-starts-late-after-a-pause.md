# A node that was paused during the spawn sounded an expired alert

**Found by:** the operations campaign, three times. In the last run, 1 of 14,498 sirens started 37.5 s after its alert had arrived.

**Symptom:** The campaign sent SIGSTOP to the node's process about 0.1 s after the receipt. The command started at SIGCONT.

**Cause:** The node checked the expiry, and then built the environment, opened descriptors and pipes, and spawned the command. No disk write or thread lies
in between, but several of these calls release the GIL, and at its first spawn libuv also probes `vfork`. From the check to the command's reading of the clock
took 5.9 ms at the median and 56 ms at most (300 spawns, load 73 on 32 cores). A pause in the node's part of that interval delayed the command without limit.

**Fix:** The child process checks the deadline again between fork and exec, after it has entered its own session. A pause of the node or of its process
group then either precedes that check or does not reach the child. Both checks now end 0.25 s before the expiry, the tolerated error of a clock,
as the start of a warning already did.

**Rejected:** Stopping a command if the node finds the alert expired after the spawn. The node cannot tell a late start from its own pause after a timely one,
so it would silence real alarms. A wrapper program that checks the time would add an interpreter's start to every alarm.

**Cost:** The spawn uses fork: 11.8 ms at the median in the same measurement, 6 ms more. With uvloop, a refused child stays a zombie until the node exits, and a
node that runs as root passes no supplementary groups to the command. Other users keep theirs, as the service's `audio`.

**Open:** The child itself can be paused after its check: by a signal to that process, or a freeze of the whole control group or machine. No system call
both checks a clock and executes a program, and a pause just after the exec has the same effect. From the child's check to the command's reading of the clock
took 5.9 ms at the median and 28 ms at most, which includes the command's own start.

**Test:** `test_alert_that_expires_while_the_node_spawns_the_command_does_not_sound`. The one with a paused child beside it is expected to fail.
With eight real nodes, `strace` held three in the spawn's first `pipe2`, where they got SIGSTOP for 34 s, once as processes and once as groups. All six
sirens started after 36 s before the fix, and none after it.
