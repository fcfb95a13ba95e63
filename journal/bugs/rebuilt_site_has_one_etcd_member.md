# Generated files could not start a second etcd cluster safely

Found by an independent model tester (`rebuilt_site_has_one_etcd_member.py` and `old_etcd_member_joins_rebuilt_site.py`).

| Symptom of a site that was rebuilt with `install.sh` | Cause |
|---|---|
| Its etcd had fewer members than the inventory, so the loss of one machine prevented a failover | Each member kept the list with which it had first started. |
| A surviving member joined with its old keys, and the members answered differently | The new cluster had the identifier of the old one. |

**Fix.** After a change of the members, no generated settings can start a cluster, and `install.sh` names the remedy. That is `deployment generate
--new-etcd SITE`: the current members get a random cluster token and a new data directory. The manual prescribes it for every new cluster.

At first, members that had left the inventory kept their settings, and formed a second cluster when they returned
(`readded_members_form_second_etcd_cluster.py`). The option now deletes those settings, and a joining member gets a new data directory.

**Limit.** The files of a site whose members never changed still start a cluster with the old identifier. On empty machines, that is the same as the first installation.
`test_etcd_that_is_reinstalled_from_the_earlier_files_has_another_identifier` is an expected failure.

**Tests.** `test_new_etcd_cluster_has_every_member_and_another_identifier` and `test_former_member_joins_the_new_etcd_cluster_without_its_old_data`.

**Cost.** One option. An inventory whose members change before the first installation needs it too.
