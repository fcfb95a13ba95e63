# A volume that was mounted late got an old specification

**Symptom.** A host lost power during a rollback, and the source etcd was restored from the rollback's first phase. The rollback succeeded, but the host refused its volume as partly overwritten (`random` 51019290).

**Cause.** The host attached before any state file was mounted. An attached host adopted only the fence of a late state file, and ignored its `minimum_spec_revision`.
That bypassed [the check for old specifications](old_source_etcd_repeats_restore.md), so the host could also repeat a finished rollback over newer writes.

**Fix.** If a late state file has a later revision than the host has applied, the host adopts that revision, the restore and the write stop. It ends its restore round, and waits for the current specification.

**Test.** `LateMountWithAnOldSpecificationDoesNotRepeatTheRollback`.
