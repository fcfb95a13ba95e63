# Removing a failed-over volume lost its last write

Found by an independent model tester (`test_moved_volume_removal.py`).

**Symptom.** A client writes to a failed-over volume during its `volume remove`. `removal_bookmark` lacked the last acknowledged write.

**Cause.** The hold was taken while the export still acknowledged writes.

**Fix.** The removal repeats the failover. That fences the streams, and the first point of the new generation has every acknowledged write. One
transaction holds that point, removes the volume and serves the others again, at the same URIs. The primary refuses a removed volume, because its
client can stay connected. The first fix only refused the command while clients were connected, which missed one that connected after that check.

**Test.** `test_removal_bookmark_has_the_last_write_of_a_client_that_connects_after_the_check`.

**Cost.** Requests to the group's other volumes wait for the repeated failover, and the points have a gap there.
