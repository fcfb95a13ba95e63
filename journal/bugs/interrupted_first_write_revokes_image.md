# A crash during the first write to a stream of a test image revoked it

**Symptom.** The image was revoked "because no copy has its writes", although no disk had lost anything. No release had the bug.

**Causes.** Appliances that started before their disks were mounted created the child below the mount point (3 of 600 simulation seeds).
And `site recover` gave a child that had taken no write a checkpoint, so its empty member counted as having lost data.

**Fix.** A child is created only while its parent is served. `site recover` gives no checkpoint to a child that still waits for its parent's
other members. With one copy, that state cannot be told from a lost directory, so the image is still revoked.

**Tests.** `InterruptedChildCreationTest.UnmountedDisksTakeNoWrite` and
`SiteRecoveryTest.ImageSurvivesTheInterruptedCreationOfItsChild` in `recovery_test`.
