# One full disk filled the other appliances with standby copies

**Found by** a model, in a full-size run with a spill overflow and disks that were about 1 GB under the sizing rule.

**Symptom.** The pin before the gap brought all eight disks close to full. The copies of the first full one left their in-sync sets, and 59 suffixes began within 10 s. The appliances ended with 15 to 17
copies instead of 10, and replication stopped for good.

**Cause.** A standby was activated if it was fit, whatever its free space, and its own copies then left their sets in turn. A backup that had been out for 60 s was also replaced
by any appliance whose pins, had they been released, would have left room.

**Fix.** Both need an appliance with spare space, above the reserve for pins.

**Tests.** `DiskFaultTest.FullBackupActivatesNoStandbyUntilThatHasSpareSpace`, `LoadModelTest.OnlyAnApplianceWithoutACopyHasSpareSpaceForAReplacement`. The full-size case was not repeated.

**Cost.** While a member is out and its standby has no spare space, new writes have one copy.
