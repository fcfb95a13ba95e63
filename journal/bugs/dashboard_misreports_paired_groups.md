# The dashboard misreported groups with standby hosts

Found by a model tester, in Chromium.

**Symptom.** Standby hosts were always `unknown`. The bookmarks of a lost site vanished silently, and their period was listed as an ordinary gap. Failing over all groups took 16 s to refuse one whose journal was at the lost site.

**Cause.** No status had the standby hosts' presence. The page ignored the `warnings` of lists. The plan of the failover waited for the silent site, although the router had just found it silent.

**Fix.** `standby.hosts[].presence`; the page shows the warnings; such a gap is `unavailable`; and the router refuses the plan at once if neither process of the journal's site has answered it.
The failover itself still waits, so a slow site cannot make it fail.

**Tests.** `test_dashboard_directions.py`.

**Cost.** None.
