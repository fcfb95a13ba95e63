# A repeated `bookmark create` took the name of a queued bookmark

Found by a model tester.

**Symptom.** During a link cut, one command was queued at the source site. A second one reached the recovery site, and the name got its later point.

**Cause.** The recovery site cannot know the queue during the cut.

**Fix.** The point comes from the source site, so that reply lists the queued names, and the client refuses them. An API client must check the field itself; otherwise the queued bookmark is listed as failed.
Letting the earlier bookmark win on delivery was rejected: the later command may have succeeded by then, and its name would change its meaning.

**Test.** `test_queued_bookmark_keeps_its_name`.
