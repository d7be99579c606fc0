# A repeated siren command outlasted the cancellation

Found by a tester (a model) who reviewed the repairs of sirens and outputs.

An alarm that starts during `cancel_command` is repeated after it. The repeat was not recorded as an activation, so the
alarm's own cancellation did not wait for it, and the siren stayed on. It is now recorded, which delays that
cancellation by up to 0.5 s. Test: `test_cancellation_waits_for_a_repeated_command`.

**Open.** The repeat also starts while the first command runs, and a PID file then stops only one player. Skipping it could
silence a real alarm whose relay was switched off. No fix was tried.
Expected failure: `test_repeat_does_not_overlap_a_running_command`.
