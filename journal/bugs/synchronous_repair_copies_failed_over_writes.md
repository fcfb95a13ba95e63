# A synchronous repair copies failed-over writes to the old production disk

Found by `control_race` 93072558 on `701295ec`. It fails in the same way on `205d0bbf`.

**Symptom.** A synchronous host was killed and restarted. Faults delayed its repair by 8 s, during which the group failed over. A read that had waited on that host
then returned a write of the failed-over volume.

**Cause.** `get_repair_gsn` returns `kMaximumGsn` if the summary from `OpenEpoch` has no later write, so the repair reads the stream's head, whatever that is by then.
`repair_marked_regions` checks the stream's position only after it has written the blocks. That check cannot undo them, and the fence then admits reads.

**Effect.** Only the marked regions of the old production disk change. The failed-over volumes and the points do not. By reading, the failback's salvage image and a takeover would have those blocks too; neither was tested.

**Fix.** The repair checks the stream's position between each read and its write. That costs one round trip per read of up to 512 KiB, and the reads are concurrent.

**Test.** `RepairCopiesNoWriteOfAConcurrentFailover`.
