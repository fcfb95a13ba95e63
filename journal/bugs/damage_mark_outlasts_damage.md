# Both copies counted as damaged after their damage was gone

**Symptom.** With corrupt batch headers on both copies, the stream had no in-sync copy for good (`--faults double_damage,bit_flip --workflows failover,image`, seed 644).

**Cause.** A repair that an in-sync peer could not serve marked the copy as damaged, and only a rebuild removed the mark. A rebuild needs an unmarked source.
The repair was still repeated, and succeeded once the peer had repaired itself, or a trim removed the header.

There was a second cause. A watermark frame is encoded against the previous header, so one corrupt header also hides the empty batches after it.
Each copy needed a batch that the other could read only after the repair of another header. But a copy repeated only the repair of its first damaged header.

**Fix.** Damaged headers take turns, as damaged records do. The mark of a failed repair ends when the journal's damage log is empty. The mark for a missing or truncated file, which that log lacks, stays.

In seed 644, the end of the mark alone made the copies intact after 180 s, by a trim. With the turns, they repaired each other within 10 s.

**Rejected.** If every copy waited for a peer's repair, two copies with the same corrupt header would wait for each other.

**Test.** `CopiesWithTheSameCorruptHeaderAreIntactOnceItIsTrimmed`, and that seed as `simulation_damaged_headers`. No test fails without the turns alone.
