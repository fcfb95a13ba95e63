# A snapshot with the modification time of the clean stop was trusted

**Symptom.** A synchronous volume is copied with an unacknowledged write. A power loss drops that write's data, but not the file's modification time. After a start without writes
and a clean stop, the copy replaces the file. It is served, and its points lack that write.

**Cause.** `classify_evidence` returns `kUnchanged` for the size and modification time of the clean stop, so no comparison runs. Verification only reports a mismatch,
and neither refuses nor resends. That fits `operator_sequence` 47104740, which cannot be replayed. In the 8 seeds of `dropped_write_snapshot` that were read, a fingerprint or the old state file refused the copy first.

**Fix.** A clean stop durably sets the file's modification time before it records it, unless the file is unchanged since the previous clean stop. Setting it only after a power loss
would have left two other causes of an equal time: a failed sync, and two writes within one tick of the kernel's clock. If the file system refuses, the splitter logs that and records the old time.

**Test.** `test_snapshot_with_a_dropped_write_is_refused` emulates the power loss. It failed in 3 of 3 runs on `7c71eca6`.
