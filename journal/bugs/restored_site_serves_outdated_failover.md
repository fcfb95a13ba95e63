# A site that is restored during a failover serves outdated volumes

Found by reading the fault model.

**Symptom.** The whole recovery site was restored from a backup that was taken while the group was failed over. It served the backup's volumes, although its archive had later writes.

**Cause.** The restore looks like a power loss, and nothing compared the served journal with the archive.

**Fix.** When a served stream [does not continue its archived log](../archive-forks.md), and the group has not failed over since the archived specification, it stops serving and holds its newest point. The operator chooses a point.

**Limits.** The volumes are outdated until the archive is read. Without an archive, no evidence exists. A failover after the restore is not refused: its warning names the newer point, and the archive keeps that.

**Test.** `test_site_that_is_restored_during_a_failover_stops_serving`.

**Cost.** If the store is unreachable after the restore, the volumes stop when it returns. A drill of a failed-over deployment needs another `failover`.
