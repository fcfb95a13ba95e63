# An added volume's initial copy trimmed the group's history

Found by an independent model tester.

**Symptom.** `volume add` of more data than `journal_size` removed the other hosts' points and bookmarks.

**Cause.** The copy counted as history, and no stream could be trimmed beyond the group's trim point.

**Fix.** No point needs a stream's log up to its `required_after`, so its trim cut runs ahead up to there, and those bytes cause no trim of the group. Its copies ignore the pins from before it
was added, and a floor in that part is no sign of a restored etcd.

**Rejected.** Only leaving those bytes uncounted would let the log grow without a bound while a busy volume is joining.

**Test.** `test_initial_copy_beyond_journal_size_displaces_no_history`.
