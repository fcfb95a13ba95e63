# A late copy keeps another history's writes to a test image

Found by an independent model tester.

**Symptom.** An appliance that was left out of a site restore became in sync with its own writes to an image, and without those of the restored site.

**Cause.** An overlay version was the view and a counter, and a restored etcd repeats views. Overlays with equal versions are not transferred.

**Fix.** A view's counter starts at a random 32-bit offset.

**Test.** `test_late_copy_discards_its_image_writes_of_a_repeated_view`.

**Cost.** No format changes. The offset takes up to 1/16 of a view's 2^36 versions.
