# The scrub passed with a damaged manifest

Found by a model tester.

**Symptom.** The newest points of a stream without new writes did not export, while `archive scrub` and the status were `ok`.

**Cause.** The scrub read the spans and the checkpoint. Readers skip a damaged manifest, and only a later upload replaced it.

**Fix.** Each inventory reads the newest manifest, and commits another if that is older than the writer's. It costs one listing and one read.

**Test.** `test_scrub_replaces_a_damaged_manifest`.
