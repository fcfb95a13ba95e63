# A bookmark after a takeover has the abandoned failed-over content

**Found by** a model tester.

**Symptom.** After a takeover, the other site restarted while the link was cut. `bookmark create` succeeded, with that site's old content.

**Cause.** The hosts' site answered that it does not serve the group, so the command line took the other site's point.

**Fix.** During a takeover, that site refuses with its own error code, which outranks any point. The command then fails, and does not fall back to the recovery site.

**Cost.** In a site conflict, the command line makes no bookmark until the operator has chosen.

**Remaining.** A client that does not reach the hosts' site within 1 s of the other's answer, or that calls only the recovery site's API, cannot know of the takeover.

**Test.** `test_bookmark_after_a_takeover_does_not_use_the_abandoned_volumes`.
