# Consent to discard, and a volume's saved stage, outlived their failback

Found by an independent model tester (`failback_keeps_earlier_discard_flag.py`,
`failback_after_cancelled_discard_skips_salvage.py`, `failback_after_lost_copy_overwrites_last_copy.py`).

## Symptom

A plain `failback` exited with 0 and no salvage image, and overwrote the only copy of flushed writes. It followed a failback
with `--discard-unreplicated` that was suspended or cancelled, or one whose points the recovery site had since lost.

## Cause

The discard flag stayed in the suspended restore, where a restarted splitter applied it to another disk. The splitter's stage
`kOverwritable` lasted until the host was unfenced.

## Fix

Discarding is now a save round without an image. It marks the disks that the splitters have open, in memory, and the flag
ends with that round. A splitter drops all stages when the restore id changes.

## Rejected

Clearing the flag when the command ends. A disk that is swapped while the command runs would still be overwritten.

The round alone was not enough either: it stays open while a host is down, and a splitter that restarted meanwhile took the
consent too (`discard_option_applies_after_restart.py`). A splitter now applies it only to a disk that it had open under an
earlier assignment.

## Test

`test_failback_saving.py`: the two tests of the discard option, and `test_new_failback_saves_what_an_earlier_one_has_copied`.

## Cost

A splitter that restarts during a discarding failback saves its disk, unless the command is repeated. A failback after a
cancelled one makes a second salvage image.
