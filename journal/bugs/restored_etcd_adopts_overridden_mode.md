# A restore of the source etcd after a takeover made a synchronous group asynchronous

Found by a model tester.

**Symptom.** The source etcd was restored while a takeover was pending. The status showed `sync_pending`. When the recovery site returned, the mode became `async` with the health `ok`.

**Cause.** During a takeover, a host stored `MODE_ASYNC` in place of the group's mode, and hid the revision. It restored the mode only from an assignment of that revision, which the restored etcd lacked.
So it kept `MODE_ASYNC`, and then repaired etcd with it.

**Fix.** The record keeps the group's mode beside the override, and the host reports that from its first attachment. A record that 0.6.0 has written takes the assignment's mode instead.

**Test.** `test_source_etcd_from_before_a_takeover_keeps_the_mode`.
