# An etcd member whose generated directory was deleted got an empty data directory

Found by an independent model tester, in 2 of 2 runs. It was a regression of [the fix for returning members](rebuilt_site_has_one_etcd_member.md).

**Symptom.** After `machines/NAME` was deleted and generated again, the printed `member add` failed. If the operator ran `install.sh` all the same, that member
crashed.

**Cause.** The generated settings were the only record of the membership, so the member looked like a new one.

**Fix.** `etcd-members/NAME` has a second copy while the inventory has the member. An older deployment gets those copies at its next `deployment generate`.

**Test.** `test_member_keeps_its_etcd_data_after_its_output_directory_is_deleted`.
