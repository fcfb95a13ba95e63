# Appliances never load a large etcd

Found by an independent model tester.

**Symptom.** With 400 groups of 1,000 bookmarks, restarted recovery appliances never loaded etcd, and a failover was refused.

**Cause.** One range request read every key, within a timeout of 4 s. After 250 ms it was also sent to the other members.

**Fix.** `read_prefix` reads pages of about 4 MiB at the first page's revision, each with its own timeout. Callers that wait for a
reload of the mirror stop once the watch or another reload has reached their revision, so they do not each copy the store.

In one run, the unpaged request took 9.4 s, and a failover succeeded 23 s after the restart.

**Test.** `EtcdStoreTest.ReadsEveryPageAtOneRevision`.
