# A takeover makes a synchronous group asynchronous

**Found by** a model tester.

**Symptom.** After a switchover, `group set-mode sync`, the loss of the new site and a takeover, the group was `async` and `ok`.

**Cause.** Only an activation carried the mode. A takeover continued with the one that its direction last had.

**Fix.** The journal's [vote](../takeover-vote.md) has the active direction's mode, and the takeover commits it. If `--force` skips the journal, the question says that the mode is unconfirmed.

**Cost.** None.

**Test.** `test_takeover_keeps_the_mode_that_was_set_after_the_switchover`.
