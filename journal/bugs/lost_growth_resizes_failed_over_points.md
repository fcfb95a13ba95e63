# A growth that a restored site had lost changes the size of its failed-over points

**Symptom.** Backup, `volume grow` from 2 MiB to 4 MiB, loss of the source site, restore, failover, a bookmark, and a failback. The bookmark's image had 2 MiB, and then had 4 MiB: the same bytes, followed by zeros.

**Cause.** The merge of the specifications adopts the lost size with its original GSN, which precedes the failover's points.

**Fix.** If the site has failed over since the loss, the growth applies after its newest label. A failback's salvage image takes the volumes' current sizes, since the restored point can now precede the growth.

**Rejected.** A size that decreases at the failover would also offer the lost history's larger points at the site. But the two histories can share generations, so no GSN separates them.
Those points stay as they were before the source site returned: `archive export` and `archive import` read them.

**Test.** `test_point_of_a_restored_site_keeps_its_size_when_a_lost_growth_returns`, which also reads the grown part from the salvage image.
