# A list omitted the active direction

**Symptom.** In `scripts/check-faults switchovers`, `image list` succeeded without an image that was open.

**Cause.** The merge of the two directions' lists turned either one's failure into a warning. With one direction, the same fault fails the command.

**Fix.** A group's list fails if its active direction does not answer. Without the passive one it has `list_unconfirmed`.

**Test.** `DirectionRouterTest.ListNeedsTheActiveDirectionAndIsMarkedWithoutThePassiveOne`, and the fault harness.
