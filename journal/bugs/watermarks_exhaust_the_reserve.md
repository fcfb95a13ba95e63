# Watermarks used up a full disk's reserve

**Found by** a model tester, with plain use.

**Symptom.** On full disks, idle streams kept appending about 250 bytes per second each. Once the reserve was gone, lowering `journal_size` freed nothing.

**Cause.** One threshold stopped both watermarks and trimming, and watermarks also took what the reserve file freed for trimming.

**Fix.** Watermarks stop at three quarters of the reserve, and the file's space does not count for them. See [disk-reserve.md](../disk-reserve.md), which has the costs.

**Test.** `test_watermarks_leave_the_space_for_trimming`.
