# A bookmark of a lost term stays pending

**Symptom.** A bookmark at point 1048580.8 was neither created nor failed within 300 s, while the group replicated (`archive` 81021834 on `3d571105`).

**Cause.** `site recover --site source` had raised the terms by 2^20. That etcd was then erased, and the terms restarted at 3.
A pending bookmark failed only once a later point was offered. `add_pending_bookmark_terms` raises the term for that purpose, but by at most `kMaximumUnseenTermCount`.
A direction that a takeover has demoted offers no later point either.

**Fix.** For a bookmark beyond that limit, the coordinator captures a new point. If its term is lower, the bookmark's term is lost, and the bookmark fails.
A standby direction fails the bookmarks of earlier pair epochs whose points it lacks.

**Rejected.** A higher limit would let an invalid reservation exhaust the terms. A comparison of time labels would fail valid bookmarks after a clock jump.

**Tests.** `test_pending_bookmark_of_a_lost_site_epoch_fails` and `FailsAPointThatADemotedDirectionLacks`.
