# `group create` at a reinstalled site splits a paired group

Found by a model tester, in 7 of 7 runs.

**Symptom.** A site was reinstalled without one appliance. `group create` within 2 s of `site recover --without-appliance` replaced the paired group with an unpaired one.
`standby add` then failed with "the other direction has an unrelated group", and the only remedy, `standby remove`, deleted that direction's history.

**Cause.** `commit_new_group` raced with `PairLink::restore_group_at_empty_site`, which retries every 2 s.

**Fix.** `commit_new_group` refuses an unpaired group while the source site has an undeleted, paired specification of that name. That covers `archive import` too.
The check is skipped if the source site does not answer, because an import must work without that site. `group create` has just fetched the hosts' inventories from it.

**Cost.** One more request to the source site, only if its directory has the name.

**Test.** `test_group_creation_at_a_reinstalled_site_keeps_the_standby_hosts_usable`.
