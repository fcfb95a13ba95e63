# A growth after a switchover hid the earlier direction's archived points

**Found by** a model tester, without any fault. It was a regression since 0.6.0.

**Symptom.** After `switchover` and `volume grow`, the site refused every archived point from before the switchover, for good. `archive export` still read them.

**Cause.** Layouts extend to the newest label, which in a passive direction is a standby host's write. The growth is dated at that direction's last point, inside the layout.
The layout's size then differed from the specification's, so the site ignored the whole layout. Only removals truncated it.

**Fix.** `truncate_layouts_at_volume_changes` ends the layouts at a growth too.

**Test.** `test_growth_after_a_switchover_keeps_the_earlier_archived_points`.
