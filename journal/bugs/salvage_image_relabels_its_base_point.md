# A salvage image gave its base point an earlier time

Found by the simulation: `concurrent_commands`, seed 36.

**Symptom.** The time of the write at 1.148 resolved to 1.151, which had later writes, and the time of 1.103.

**Cause.** Resolution uses the points of open images as time labels. A salvage image's point is its stream's highest GSN, with the time of that stream's last write.
For an idle stream, that is long before the GSN. `volume accept --keep recovery` made such a record too.

**Fix.** Salvage images, and test images on them, are no labels. That covers the records that are already stored, which a corrected time would not.

**Test.** `test_salvage_image_does_not_change_the_time_of_its_base_point`.
