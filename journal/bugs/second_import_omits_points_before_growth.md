# A second import omitted the points before a growth

Found by a model tester.

**Symptom.** After a growth, an import, a failover and an import of the new history, the points from before the growth were not offered.

**Cause.** The import replaced each volume's sizes with those of the directory's own layouts, which begin after the first import.

**Fix.** The sizes from before the layouts stay.

**Test.** `ImportedVolumeKeepsItsSizesFromBeforeTheLayouts`.
