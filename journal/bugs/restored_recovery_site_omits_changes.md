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
