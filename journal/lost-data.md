# Corrupt data without another copy

## Problem

In 0.1.0, one flipped bit on a stream's only in-sync copy was permanent. A snapshot or a catch-up failed on it, so no second
copy could be built. A trim that needed the block failed, so the journal grew until the disk was full. `verify` failed
too, although production had the block.

## Options

| Option | Why not |
|---|---|
| Start a new history | Gives up a day of points for one block. |
| Have the host resend the block, then trim past the damage | The same, up to the damage. It also needs the source site. |
| Copy the bytes with their wrong checksum | The new copy then finds "damage", asks for a repair and is rebuilt, forever. |
| **A marker for lost data** | Chosen. |

The marker is a fifth block state, and in the log a zeros record with a reserved checksum. It reads as an error that is not
corruption, so nothing tries to repair it. The damaged log is never rewritten: the marker goes to the new copy, the old
copy's repair then fails, and the existing rule rebuilds it from the new one.

## When data is given up

The first design accepted losses whenever the copy was the sole member. That would have turned a backup's 20 s restart into
a permanent loss. Now the placement must have no other appliance, or all of them must be up and the corruption must have
stopped one from catching up.

A corrupt batch header hides which blocks its records wrote, so it cannot be turned into markers. Trimming passes it through
the index, and the second copy is built after that.

## Corruption that is no loss

0.2.0 took every corruption error for lost data once the copy accepted losses. Two kinds are not: a damaged index run, which is
rebuilt from the log, and a damaged table sector of the store that a trim writes to. Either could put a marker in place of an
intact block. Nothing is a loss now while a run is damaged, and only the read of a copy step is classified.
