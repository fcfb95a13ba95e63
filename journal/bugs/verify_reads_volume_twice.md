# `verify` read a large volume twice

**Symptom.** During a `verify` of 8 GiB, the host read 16 GB. It did not at 2 GiB.

**Cause.** A reader that keeps the volume open for a few seconds, such as a benchmark's plain read of a large one, starts an automatic verification. That ran beside the
command and shared its pacer.

**Fix.** A command replaces a running automatic verification, and none starts while a command runs.

**Test.** `test_verify.py::test_command_replaces_a_running_automatic_verification`.
