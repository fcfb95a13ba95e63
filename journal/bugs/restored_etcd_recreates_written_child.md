# A restored etcd erased the writes to an image

**Symptom.** After etcd was restored from a snapshot taken during the first write to an image, the image silently served its
point again. Two of 1,501 simulation seeds found it before any release had child streams.

**Cause.** A child takes no write until etcd shows a second member or a checkpoint. The parent's primary took their absence for
an interrupted creation, and began an empty history without looking at its own copy.

**Fix.** It does so only if its own copy has no log. Otherwise the ordinary election continues the longest log.

**Test.** `ChildStreamTest.EtcdFromDuringTheCreationErasesNoWrite` in `recovery_test`, which failed before the fix.
