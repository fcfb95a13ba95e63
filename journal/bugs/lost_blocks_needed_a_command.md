# Blocks that every copy had lost stayed unreadable in new points

**Symptom.** After `blocks_lost`, a failover served EIO for those blocks until an operator ran `verify`, although production had them.

**Cause.** The host did not learn of the loss.

**Fix.** The primary's replies say that it has lost data. The host then verifies the stream, and resyncs the blocks whose hashes are
zeros, if the volume is trusted. For that search, the copies hash all of the stream's data, and the host reads only the affected slices. A listing from the index would be cheaper, but the index
marks neither a corrupt record of the log nor the deltas that depend on it.

**Tests.** `VerificationTest.OnlyTheLostBlockIsResent`, `VerificationTest.LostBlockIsNotResentFromAVolumeWithAMismatch`,
`test_verify.py`, `test_shared_corruption.py`, and the scenario `lost_blocks`.
