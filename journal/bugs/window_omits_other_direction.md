# The window omitted the history before a switchover

Found by a model tester, in Chromium.

**Symptom.** A group with 4 minutes of history showed "Window 1.9 s" after a switchover.

**Cause.** Each direction measured its own journal.

**Fix.** The passive direction reports the start of its window on the path of its `history_reasons`, so the metrics have it too. The active one extends its window to that time, up to the retention,
unless `journal_size` has cut its own history or the other site is silent. The limit is needed because a passive journal keeps its last point beyond the retention.

**Tests.** `test_window_includes_the_history_before_a_switchover`.

**Cost.** Two optional fields.
