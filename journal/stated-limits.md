# Limits that testers listed as bugs

Model testers listed these beside the bugs. The manual states each. This entry records why each stays, after a look for a fix.

| Limit | Why no fix is possible here |
|---|---|
| An admin can delete history that has no lock, and a lock without an S3 archive guards only commands | Someone must be able to delete a group. A directory has no retention that its owner cannot override. |
| A lock allows `failover`, `rollback`, `group pause` and `copy declare-lost` | The first three delete no point, and are what the victim of an attack needs. Refusing the last would stop a locked group until the deadline once a disk has died. |
| A lock's deadline uses the coordinator's clock | The deadline is a date. The store applies it with its own clock, which is the protection against whoever controls an appliance. |
| A leaked archive key opens what was archived before the rotation | Its holder may have copied those objects, and locked ones cannot be replaced. |
| An appliance that has never registered misses a rotated key | Nothing knows its address. Its status names the file to copy. |
| A certificate of the old authority cannot be revoked while that is being replaced | Only the old key can sign its revocation list. Ending the replacement withdraws it. |
| A certificate that a release before 0.5.0 has overwritten cannot be revoked | Its serial number is recorded nowhere. |
| `certificate revoke` cannot mark a holder of a deployment that contains neither the certificate nor the authority | It is given no path to that deployment. |
| The status events of an etcd outage are only in the log if the coordinator changes right after it | They cannot be told from the [false events of a replaced coordinator](bugs/deposed_coordinator_records_false_events.md). |
| `site recover` can restore a drain that was undone just before the loss of etcd | The undoing was only in the lost etcd. The runbook has that step. |
| `cpack` writes into the build directory | CMake's own install script writes its manifest there. |
