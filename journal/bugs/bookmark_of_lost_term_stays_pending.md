# A bookmark of a lost term stays pending

**Open.**

**Symptom.** A bookmark at point 1048580.8 was neither created nor failed within 300 s, while the group replicated (`archive` 81021834 on `3d571105`).

**Cause**, from the log and the code. `site recover --site source` had raised the terms by 2^20. That etcd was then erased, and the terms restarted at 3.
A pending bookmark fails only once a later point is offered. `add_pending_bookmark_terms` raises the term for that purpose, but by at most `kMaximumUnseenTermCount`.

**Workaround.** `bookmark delete`.

**Test.** None.
