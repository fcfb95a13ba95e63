# `point list` called a gap of replication thinned

Found by an independent model tester, after 8 of 8 rollbacks.

**Cause.** A kept point records that a gap precedes the next kept point. If a held bookmark divided that interval, only its first part was called interrupted.

**Fix.** Every part is, and the reason names the kept points that enclose the gap. Its exact position is not stored.

**Test.** `OfferedPointsTest.GapBetweenKeptPointsIsReportedOnBothSidesOfAnotherPin`. There is no cost.
