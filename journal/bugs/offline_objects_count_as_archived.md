# Objects in Glacier counted as restorable

Found by a model tester.

**Symptom.** After a lifecycle transition, new points were within `archive.latest_point`, and their export failed.

**Cause.** `InvalidObjectState` counted as a denied request, so no span was marked as damaged, and the inventory saw the objects' full sizes.

**Fix.** That error is a lost object, and the inventory reads the spans that have objects in an offline class. They become gaps, and a new base follows. `kCorruption` was rejected as the code, because a reader would then skip such a commit and give an older answer.
As for a lost object, new points count as archived until the next inventory, for up to 6 h. The archive tiers of Intelligent-Tiering are not in a listing, so only a pass finds those.

**Test.** `test_objects_in_an_offline_storage_class_are_replaced`.
