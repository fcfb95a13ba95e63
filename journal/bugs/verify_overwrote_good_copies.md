# `verify` copied damage over the good copies, and could not be stopped

**Symptom.** After damage to a production volume, `verify` replaced the copies' blocks without a question. An interrupted `verify`
kept a disk saturated, also after a restart of the splitter, and the status did not show it.

**Cause.** The repair was a part of every `verify`. The comparison had no pacing, and the appliance that had received the request
repeated it after each retryable error.

**Fix.** Only `--repair` repairs. Reads are paced per host, and reported as progress. `--cancel` ends the hosts' passes, and the
coordinator refuses the repetitions of the requests that it has seen. A first version checked for the cancellation only when an attempt
began, and so missed one that was waiting for a restarting host.

**Tests.** `test_verify.py`, `VerificationPacerTest`, and the simulation's `verify` workflow.
