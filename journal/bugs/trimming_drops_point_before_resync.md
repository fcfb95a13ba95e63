# Trimming dropped the point before a resync before it was held

Found by the simulation (`operator_sequence`, seed 41004449 of that build).

**Symptom.** A host returns from a power loss after trimming has passed the group's newest point. Its resync may replace committed writes, but no
`before-resync` bookmark had its volumes.

**Cause.** Only its pin as the newest point kept that image. The trimmer moved the pin as soon as a newer point was offered, and the maintenance pass that
holds the point ran up to 1 s later.

**Fix.** The trimmer makes any such hold before it changes the pins.

**Test.** `test_point_before_the_resync_is_held_although_trimming_has_passed_it`.
