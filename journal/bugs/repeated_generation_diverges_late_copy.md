# A late copy joins the in-sync set with other data after a repeated generation

Found by an independent model tester.

**Symptom.** A group failed over, the site was restored without one appliance, and the group failed over again. That appliance then became in sync with a mixture of both histories.

**Cause.** Both logs had a revert batch at the same position of the generation's first epoch. `find_common_position` took that as proof of equal prefixes.

**Fix.** That epoch is no anchor, so the earlier epochs are compared. If they are equal and each log has then committed an epoch of its own, the common position precedes
the revert batch, whose targets may differ.

**Tests.** `test_late_copy_discards_its_failover_of_a_repeated_generation`, `StreamSummary.FindsTheCommonPositionOfDivergentCopies`.

**Cost.** No format changes. Different revert batches after equal logs still count as equal while one of the logs has no watermark after its own.

**Open.** That case, and a [repeated epoch](late_copy_overwrites_failed_over_volume.md), need a restore without `site recover`, which raises the generation and the views, and quarantines an omitted copy.
Copies compare summaries, and a summary has no revert target, so no rule on today's format separates the two logs. Always truncating that batch would remove a committed one from a member after an ordinary crash.
A summary with the target was not built. `RevertsToDifferentTargetsAreNoCommonPrefix` is the expected failure.
