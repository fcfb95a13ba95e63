# A site loss just after a switchover changes the mode

**Open.**

**Symptom.** A synchronous group switched over, and the new production site was lost at once. After `failover` and `switchover`, the group was asynchronous.
The status showed that mode, and neither command failed (`takeover` 81002522 on `3d571105`).

**Cause**, from the logs and the code. The activation carries the mode to the new source site. That direction's recovery coordinator learns it only from the site's next
report. Without one, `build_activation` takes the mode that the direction had as a standby.

**Proposed fix.** Until a report follows the activation, `build_activation` takes the mode of the paired direction, whose source site is the surviving one.

**Test.** None. A draft scenario that delays those reports reproduced it in 4 of 8 seeds. Three others timed out; in the one that was read, the draft asked for a failover
where the product requires a takeover.
