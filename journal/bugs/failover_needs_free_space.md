# A failover of two streams needed free space, and counted as ready without it

**Found by** a model tester, who let another file take all space of both recovery disks.

**Symptom.** The hosts were fenced, and after 60 s `failover` failed without URIs. `failover_ready` was true throughout.

**Cause.** Such a disk accepted only each writer's first watermark, and the command waited for a common point, which needs a second one. Readiness ignored space.
A client's write could also share the first watermark's batch, and hold it back.

**Fix.** On a full disk the command waits for each stream's first watermark, which has no writes there. Backups accept those batches too. The reserve file grows with the number of copies,
and a primary that has used it up is not ready. See [disk-reserve.md](../disk-reserve.md).

**Tests.** `test_failover_of_two_hosts_needs_no_free_space`, `test_failover_is_not_ready_without_space_and_reserve_file`.
