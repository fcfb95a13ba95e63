# The archive's latest point could be in a gap, and a gap stopped its expiry

Found by a model tester, and by reading.

**Symptom.** With a full directory and a host that had been down, `archive.latest_point` named a GSN that no export accepts. Nothing expired while a host was silent, and a directory that filled during a gap never resumed.

**Cause.** The archived point was the lowest coverage of the streams, corrected only if the journal still had the range before it. The floor used the same value, so it had to stay below the gap to keep the last point.

**Fix.** Where the journal has trimmed that range, the coordinator reads the point from the archive, as an export does. It makes the same read before each move of the floor, and keeps the last point of the group and of each host as snapshot points.
The floor of a full directory can then enter a gap, from cluster version 5.

| Rejected | Why |
|---|---|
| Report each stream's last archived range | That was the earlier guard. It detects the gap, but does not give the point before it. |
| Report all ranges | A stream can have 100,000, and release 0.6.0 reports none. |
| Keep only the group's last point | With two silent hosts, the later one's last writes would expire. |

**Wrong guess.** The floor first followed the streams' present lowest coverage. That fell back when the silent host returned, and its upload then found no space, so one of two runs stopped for good. The definition now keeps the highest value.

**Open: a silent host.** I also let the other hosts' newest point become a snapshot point once a host was an interval behind. A model tester showed that a host with a long backlog then delivers points below the floor: the archive's newest point stayed at write 34 instead of 294.
Nothing at the recovery site tells a host that is down from one that will deliver its backlog, so I undid it. A full directory still accepts that loss, because it would otherwise archive nothing. `test_log_expires_beside_a_silent_host` is an expected failure.

**Cost.** Two requests per stream at each move of the floor, and every 4 s while the uploads advance below the trim point.

**Tests.** `test_latest_point_is_not_in_a_trimmed_gap`, `test_store_that_fills_during_a_gap_keeps_its_newest_point` and `PointBeforeAGapOutlastsTheArchiveRetention`.
