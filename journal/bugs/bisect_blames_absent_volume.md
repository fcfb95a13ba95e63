# `bisect` took an absent volume for a bad point

Found by an independent model tester (`bisect_blames_absent_volume.py`).

**Symptom.** The check got one volume by a placeholder, and another from its environment. Where that one was absent, `bisect` named an unrelated write.

**Cause.** A check with any placeholder was assumed to need no other volume.

**Fix.** That assumption is deleted. **Cost.** One more check for each set of missing volumes.

**Test.** `test_point_without_the_checked_volume_has_no_verdict`.
