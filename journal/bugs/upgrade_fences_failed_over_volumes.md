# An upgrade stopped failed-over volumes

Found by a model tester.

**Symptom.** A recovery site of 0.6.0 was restored from a backup and failed over. Its restart with 0.7.0 ended the exports, and reported `failed_over_writes_lost`.

**Cause.** 0.6.0 stores the restored site's specification in the archive's definition, although the journal has diverged. `fence_restored_exports` took it for the lost history's, so the failover seemed to precede the backup.

**Fix.** In a definition below cluster version 5, a specification that the site's own includes is no evidence. The version is the definition's, so a finalization does not end the exports either.
Comparing the generation of the archive's last point was rejected, because both histories can have the same generation.

**Test.** `test_upgrade_keeps_serving_a_failover_after_a_restore`.

**Cost.** Until the finalization, a site that is restored during a failover goes on serving, as in 0.6.0, unless the archive has a change of the specification that it lacks.
