# Overlapping siren commands left the wrong state

**Found by:** testers (models) who reviewed the repairs of sirens and outputs.

**Symptom:** An alarm during a slow `cancel_command` started two players. A `command` that latched after over 0.5 s
outlasted a cancellation that arrived with the alert.

**Cause:** The node cannot tell when a command takes effect. Each action had its own task and its own waits, which
covered only some orders.

**Fix:** One function starts all queued commands. If opposite commands overlap, the one that should prevail runs again,
until it has started with no opposite one running. A repeated alarm first kills its earlier process group.

**Tried and failed:** The same rule with a task for each action. A repeated cancellation could start between an alarm's
receipt and its command, and 11 of 1,200 generated sequences failed, some through a fault of the test. Killing `command`
at a cancellation was rejected, because a script that switches its relay off on exit would leave it on.
Restarting with SIGKILL left a script's lock in place and the alarm silent, as a tester (a model) showed. The group now gets
SIGTERM and 0.25 s to exit. That tester also found that a cancellation from before a boot stopped a later drill; it now waits for that drill.

**Cost:** `cancel_command` runs at least twice if `command` was still running. An alarm during a slow `cancel_command`
is interrupted for its restart, and is not restarted once it has expired.

**Test:** `tests/node/test_siren_sequences.py` drives four kinds of device, and `tests/node/test_siren.py` real processes.

**Later:** One executor stops the opposite command. It kills `command` only if there is a `cancel_command`, which releases the relay. See [one warning state](../warning-state.md).

**Still open:** A node that restarts without its history, or whose command ended while it was down, sounds again. Sounding and recording cannot be one step: recording first would lose the alarm at a kill between the two,
and a node without its record has the inputs of one that missed the alert (`test_lost_record_leaves_the_same_inputs_as_a_missed_alert`). The expected failures are
`test_command_that_ends_while_its_node_is_down_sounds_once`, which had come to assert the repeat, and `test_restart_without_the_history_does_not_sound_again`.
