# A volume that was joining at a disaster is overwritten

**Found by** a model tester.

**Symptom.** The source site was lost during `volume add`. After a failover, a switchover and the site's return, the same volume was added again. Its only copy was zeroed, unsaved.

**Cause.** A demoted host took its group's `restore_id` as proof that each volume was saved. The failback skips joining streams.

**Fix.** Each volume stores `saved_restore_id`, only for a switchover or a failback's last phase that includes its stream; see [unsaved content](../unsaved-content.md).

**Cost.** At first, a host that was upgraded between its last restore round and its demotion lacked the field, and never became a standby host. If the field is absent, the specification now decides:
the stream is admitted, and the host was not fenced or the stream has the failback's `restore_generation`. `test_host_that_is_upgraded_during_a_switchover_becomes_a_standby_host` shows that.

**Test.** `test_volume_that_was_joining_at_a_disaster_is_not_overwritten`.
