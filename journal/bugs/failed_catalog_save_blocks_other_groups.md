# One group's failed catalog save blocked other groups' images

**Found by** a model, from reading.

**Symptom.** While one group's catalog file could not be replaced, the first write to an image of any later group waited.

**Cause.** That write waits for its group's catalog, and a pass over the groups ended at its first error.

**Fix.** The pass saves every group, and then returns the error.

**Test.** `test_unwritable_catalog_blocks_no_image_of_another_group`.
