# A restart undoes an explanation's correction on webhooks and MQTT

Found by a tester (a model) who reviewed the repairs of sirens and outputs.

**Open.** A gateway that was down during a correction sends its stored text again. Only ntfy checks for a later text.
Skipping restored explanations was tried, and lost unsent ones. A receiver can compare `issued_time`.
Expected failure: `test_restart_does_not_undo_a_corrected_explanation`.
