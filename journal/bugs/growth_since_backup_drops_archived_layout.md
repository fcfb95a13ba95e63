# A growth since a backup hid the archived points from before it

**Found by** a model tester.

**Symptom.** After a restore of both sites, the site refused an archived bookmark as soon as the host with the grown volume started. `archive export` still read it.

**Cause.** The site dates the larger size at the backup's last GSN, inside an archived layout. `restrict_layouts` compared sizes only at a layout's end, and dropped all of it.

**Fix.** It cuts the layout at the first change of a volume.

**Test.** `test_growth_since_a_backup_keeps_the_earlier_archived_points`.
