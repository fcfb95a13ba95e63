# A recovery site that is restored from a backup omits later changes

Found by an independent model tester (`restored_recovery_site_omits_changes.py`).

## Symptom

With health `ok`, a failover truncated a volume that had grown since the backup, or never ended because a failback had raised the
generation.

## Cause

etcd and the disks agreed with each other. The source site ignored the specification with the lower revision, and neither site
reported the difference.

## Fix

The source site only copies the specification, so a higher revision there proves a loss. The coordinator fetches and adopts it,
with its own placement. Until then, or if either has a failover or a restore in progress, the group is not ready for a failover.

It is not detected if the restored site makes as many changes of its own before it reaches the source site.

## Test

`test_restored_site_adopts_the_changes_that_the_source_site_knows`.

## Cost

None.

## A failover before the adoption

The `failback` case of the test hung once in CI. The failover began a second after the restore, before the first source report, so it took a generation
below the one in which the host was already writing, and repeated its fence for ever. `skip_lost_generations` now moves it past every stream's epoch.
In 30 runs the race occurred 3 times, and all passed. No test forces it. The specification's revision stays below the source site's in that case; a
failback after it was not tried.
