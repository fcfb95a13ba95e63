# With an unreadable sector in each copy, the group never healed

Found by an independent model tester (`test_unreadable_sector_in_each_copy.py`).

## Symptom

One copy left the set for a rebuild, and the other never repaired its own sector. Reads failed, and the status advised declaring the
copy lost that had the block.

## Cause

A repair wrote each record at its own offset. No write covered the whole sector, so the disk never remapped it, or failed the write.
That local error was then attributed to the source of the repair.

## Fix

A repair in the log writes whole sectors. The rest of an unreadable sector gets the bytes that it is masked with, so its other records
still fail their checksums and are repaired in turn. An error that closes the copy names no source.

## Test

`UnreadableSectorTest.DifferentUnreadableSectorsOfBothCopiesLoseNoBlock`. The simulated disk now fails a partial write of an unreadable sector.

## Cost

A repair reads what it is about to overwrite. The first sector of a segment and its partial last one are still written in part, because an append may be writing them.

For sectors in the unindexed log, see [damaged_header_in_each_copy_loses_history](damaged_header_in_each_copy_loses_history.md).
