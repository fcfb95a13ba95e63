# A small earlier copy counted as room for a large one

Found by an independent model tester (`small_earlier_copy_counts_as_room`). The second site was found by reading.

## Symptom

A stream had grown while a former holder was down. That appliance then replaced another, although the copy no longer fitted on its disk.

## Cause

The coordinator had no report from a former holder, so any earlier copy counted as enough room. Undoing a reassignment checked no space at all.

## Fix

The coordinator also watches the reachable former holders. One function gives what an appliance lacks of the primary's copy. The
choice of a replacement, the undoing of a reassignment and the status all compare that with the disk.

## Test

`test_small_earlier_copy_does_not_count_as_room`, and the scenario `returning_full_appliance`.

## Cost

A former holder reports until it has deleted its copy. Until its first report, about 0.5 s after its return, that copy counts as empty.
