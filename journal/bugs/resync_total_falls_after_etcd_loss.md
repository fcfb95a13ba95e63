# `resync_bytes_total` falls after an outage of etcd

Found by the fault harness, with `lose_recovery_etcd`.

**Cause.** The status showed a total that it had failed to commit. The next coordinator began from the committed one.

**Fix.** The recovery site's status shows only the committed total.

**Test.** The harness's status monitor.
