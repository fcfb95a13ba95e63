# Open: an etcd member whose generated directory was deleted gets an empty data directory

Found by an independent model tester, in 2 of 2 runs. It is a regression of [the fix for returning members](rebuilt_site_has_one_etcd_member.md), whose bug was worse.

**Symptom.** After `machines/NAME` is deleted and generated again, the printed `member add` fails. If the operator runs `install.sh` all the same, that member
crashes. Its old data directory stays.

**Cause.** The generated settings are the only record of the membership, so the member looks like a new one.

**Next step.** Keep that record outside `machines/`. It was not attempted.

**Test.** `test_member_keeps_its_etcd_data_after_its_output_directory_is_deleted`, expected to fail.
