# A gateway that got another index exited with a traceback

**Found by:** the tester of the operator's tools (a model).

**Symptom:** After a restore, the message that asks for a restart was buried in nested exception groups.

**Cause:** `open_task_group` unwrapped only one level, and the gateway's source has a group of its own.

**Fix:** It raises an `InputError` from any depth.

**Test:** `test_input_error_of_a_nested_task_group_ends_the_service_without_a_traceback`
