# A possible loss of writes without etcd was not reported

It is the remainder of [old_disks_lose_last_synchronous_writes](old_disks_lose_last_synchronous_writes.md).

**Symptom.** The recovery site acknowledges writes without etcd and loses power, and every disk of a stream loses its last synced writes. A failover lacked them without a warning.

**Cause.** No surviving store knows of those writes, so the loss cannot be detected. But nothing recorded that the usual detection had been off either.

**Fix.** Before its first acknowledgement without a checkpoint, a primary syncs a marker file, and it removes that once etcd has caught up. If its machine restarts with the marker and the stream restarts from
disks, the status and a failover warn. That ends when the host has continued the stream, which it does only on a complete log or after a comparison.
An image has no host, so its warning at first never ended. It now ends with the image's next write, and the event `image_unverified` remains.

**Rejected.** Stopping synchronous writes without etcd would make replication depend on it. Refusing the final point would lose acknowledged writes in a plain power failure, which leaves the same bytes.

**Tests.** `test_power_loss_after_writes_without_etcd_is_reported`.

**Cost.** Two syncs per stream when etcd fails, and a warning after a power failure that has lost nothing.

**Second fix, for images.** A disk that also lost the marker stayed silent. Its state then equals the one in which the write was never sent, so no check at the restart can help, and the only fix is to withhold the acknowledgement.
A child stream's write now waits until a witness or etcd has its position. Production keeps the earlier rule, since it must not stop with etcd.
A witness at the source site was rejected: a restart would then wait for a site that may be lost.

The tests are `WriteWithoutAWitnessWaitsForEtcd` and `test_image_that_has_lost_a_write_is_revoked`. The cost is availability: with neither etcd nor a witness, a write to a test image fails after its timeout of 1 minute.
