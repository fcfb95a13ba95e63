# The descriptor limit was reported as a file that had appeared

Found by a model tester, with thousands of volumes.

**Symptom.** At `EMFILE`, the status said that a state file "has appeared". The manual did not say how many descriptors a volume takes.

**Cause.** The inspection of a missing file took every error but `ENOENT` for its presence.

**Fix.** It reports that error. [Configuration](../../docs/configuration.md) has the count.

**Test.** `MissingFileThatCannotBeOpenedHasNotAppeared`.
