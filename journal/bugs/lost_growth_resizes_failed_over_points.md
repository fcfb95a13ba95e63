# A growth that a restored site had lost changes the size of its failed-over points

**Symptom.** Backup, `volume grow` from 2 MiB to 4 MiB, loss of the source site, restore, failover, a bookmark, and a failback. The bookmark's image had 2 MiB, and then had 4 MiB: the same bytes, followed by zeros.

**Cause.** The merge of the specifications adopts the lost size with its original GSN, which precedes the failover's points.

**Open.** The archive can have points of the lost history with the larger size before those of the failover with the smaller one, so moving the GSN is not enough. That needs a size that decreases at the failover, which was not tried.

**Test.** `test_point_of_a_restored_site_keeps_its_size_when_a_lost_growth_returns` is an expected failure.
