# An archived image is a location and a GSN

## Problem

Four bugs served or exported wrong bytes, because a GSN was looked up in whichever archive could read it. "Readable" is a property of the span graph alone.
It is also true in a gap between two ranges, and below the first record of a log that begins at zero. Two histories can also have the same numbers.

## Options

| Option | Result |
|---|---|
| Select the archive whose ranges contain the GSN | Needs no new field, and fixes the gaps. It fails for a final cut, whose GSNs no range contains, and for numbers that a restored site has reused. Kept for the records of 0.6.0. |
| Derive the archive from the revert's generation and each former archive's `last_gsn` | Wrong after A, B, A, none: the second detachment of A replaces its entry. It also races with a failover that has resolved its point. |
| Store the location in the revert record | A new batch format, and so a refusal of such failovers during an upgrade. |
| Store it in the cut, and per generation in the specification | Chosen. Release 0.6.0 ignores the fields and behaves as before, so they need no cluster version. |

The stored value includes the cut's point. So a reader also refuses the right URL if that was emptied, and filled again from a journal that has a gap there.

A primary synchronizes its mirror before it appends the revert record. Any later primary has seen a later change of the copy set, so every reader of the record has the entry.
The entries are never removed, because a fetch can depend on an earlier one; each is the size of a URL.

## The log

A revert to another archive is stored with its own GSN as the target. The walk of every release makes no progress there, and reports the image as unreadable, so the format is unchanged.
That replaced a special case which restarted the log of an imported stream above the imported GSNs, and missed streams that had no fetch yet.
