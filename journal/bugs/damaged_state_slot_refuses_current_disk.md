# A damaged state slot got a current disk refused

Found by a model tester.

**Symptom.** After a kill and the loss of one sector of the newest slot, the volume was refused because its state counter was lower by one.

**Cause.** The other slot is one store behind, and the recovery site had seen that store's counter.

**Fix.** A start that finds a damaged slot accepts exactly the next counter, with any epoch. The whole volume is compared, and the point before it is held unless the write log confirms it.

| Rejected | Why |
|---|---|
| Ignore the counter after any damage | A snapshot that was taken during a store has a torn slot, and would pass at any age. |
| Store both slots each time | Two syncs in sequence for every store, also those that a write waits for. |

If the lost store had advanced the counter twice, or had withdrawn the last fingerprint, the disk is still refused. The message now says that the state file was damaged.

**Test.** `DamagedSlotTest`.

**Cost.** An optional field in the state file.
