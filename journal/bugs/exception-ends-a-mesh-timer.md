# One exception ended a periodic job of the mesh

**Found by:** a tester (a model), from the code.

**Symptom:** Not seen in a run. An exception in the round that keeps NAT paths open would have ended those rounds until
a restart.

**Cause:** Several jobs start their own timer only as their last step.

**Fix:** The scheduler runs a failed timer again after 1 s, and passes the exception on to be logged. The effects of the
timers before it leave with the next call.

**Cost:** A lasting failure is logged every second.

**Test:** `tests/mesh/test_timers.py`.
