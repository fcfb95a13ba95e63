# A repair and a rebuild waited for each other

Found by an independent model tester, in 10 of 10 runs. It is a regression of [keeping an unopened copy](damaged_header_in_each_copy_loses_history.md).

**Cause.** With the same batch corrupt in both copies, the unopened one answered that it was unavailable, so the loss was never accepted.

**Fix.** It reports corruption as such. There is no cost.

**Test.** `test_group_heals_if_both_copies_have_the_same_corrupt_batch`.
