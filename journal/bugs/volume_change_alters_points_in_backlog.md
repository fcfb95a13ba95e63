# `volume remove` and `volume grow` changed the points that were still in a backlog

Found by model testers.

**Symptom.** With a lag of over 3 s, a held bookmark from before `volume remove` was offered with a data page and without the log volume. The same happened if the volume's host was silent.
After `volume grow`, earlier bookmarks had the new size.

**Cause.** Each change took effect at the newest point that the recovery site had received. A backlog puts that in the past.

**Fix.** A change takes effect at a GSN that is granted during its command; see [the design](../volume-changes-at-a-grant.md).

**Tests.** `test_volume_changes_in_backlog.py`, and `check_earlier_points` in the simulation.

**Cost.** A removal waits for its volume's backlog, and is refused without the link. The points between a silent host's last one and the removal need `--exclude-host`.
