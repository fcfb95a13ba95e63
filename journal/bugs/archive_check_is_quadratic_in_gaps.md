# With an archive and many gaps, each new primary froze its appliance

**Found by** a model tester, with 100,000 gaps in one term and a killed appliance.

**Symptom.** The new primary's event loop ran for 164 s, so the appliance counted as down. The next primary did the same, and the group did not recover.

**Cause.** `detect_lost_history` scanned the term's archived ranges once per range of the journal.

**Fix.** It collects each term's identifiers once, and finds ranges by binary search. `list_unreadable_log_intervals` had the same pattern.

**Test.** `FindsTheReuseAfterHalfAMillionGaps`, which takes under 1 s.
