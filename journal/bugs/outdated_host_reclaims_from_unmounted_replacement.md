# An outdated host took its group from a replacement whose volumes were not mounted yet

Found by an independent model tester, in 3 of 3 runs. No data was lost, but the right machine refused writes.

**Cause.** The coordinator compared the caller's epoch with the last report of the attached process, which has none before it opens a volume.

**Fix.** It compares it with the highest epoch that any process of the host has reported.

**Test.** `test_outdated_host_does_not_take_its_group_back_from_a_restarted_replacement`.

**Cost.** None. A coordinator that starts during the same interval has no earlier report; the status then names both processes and the remedy.
