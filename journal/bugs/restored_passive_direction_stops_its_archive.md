# A restored passive direction does not resume its archive

Found by a model tester.

**Symptom.** After the restore of its site from a backup, a passive direction uploads and expires nothing until production switches back. The health is `warning`.

**Cause.** Its journal lacks archived points, so it may not write that directory. It forks only at a new point, and has none while it is passive.

**Open, with a proof for the expiry.** A drill on that backup, beside a production site that is stopped, has the same disks and sees the same objects. If the restored site may expire the directory, so may that drill,
with the backup's `retention` and without the later holds. A fork would end the warning, but a parent never expires either. The directory does not grow meanwhile.

**Test.** `test_restored_passive_direction_resumes_its_archive` is an expected failure.
