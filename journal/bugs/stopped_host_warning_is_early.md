# A clean restart of a splitter was reported as a long stop

Found by an independent model tester (`stopped_host_warning_is_early.py`).

**Symptom.** Two seconds after a clean stop, the health was `warning`, with "stopped for more than 5m".

**Cause.** The duration counted from the start of the source coordinator.

**Fix.** It counts from the detach, if this coordinator has seen that. It costs nothing.

**Test.** The scenario `stopped_host_warning`.
