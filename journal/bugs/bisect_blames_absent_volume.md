# `bisect` took an absent volume for a bad point

Found by an independent model tester (`bisect_blames_absent_volume.py`).

**Symptom.** The check got one volume by a placeholder, and another from its environment. Where that one was absent, `bisect` named an unrelated write.

**Cause.** A check with any placeholder was assumed to need no other volume.

**Fix.** That assumption is deleted. If the first bad point lacks volumes, the check runs without them at the last good one. At first it did so
during the search, and failed if trimming had passed `--good` (`bisect_reopens_trimmed_good_point`).

**Tests.** `test_point_without_the_checked_volume_has_no_verdict` and `test_bisect_does_not_reopen_its_first_point_which_trimming_may_pass`.

**Cost.** At most one more check.
