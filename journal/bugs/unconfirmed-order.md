# An order that was reported as failed took effect

**Found by:** the tester of the operator's tools (a model), by pausing the gateway

**Symptom:** `drill` exited 1, and every siren sounded 20 s later.

**Cause:** The command waits 15 s, but an order is valid for 60 s.

**Tried:** Only saying that the order can still take effect. The sirens still sounded, of course.

**Fix:** A drill is dated so that it expires with the command, which needs no new field. A late cancellation is still
useful, so it keeps its 60 s and the command says so. An order can still be carried out while its confirmation is lost;
no timeout can exclude that.

**Cost:** A machine whose clock is slow by more than `--timeout` cannot order a drill.

**Test:** `test_drill_is_invalid_once_its_command_has_failed`
