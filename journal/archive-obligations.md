# The archive's obligations come from the offered points

## Problem

The archive stored every batch, but promised and kept only what its own bookkeeping named: the points of all hosts, its snapshot points, and the newest image.
The site offers more: points without a silent host, held bookmarks, and the history before a revert. Each of those was missing while the status was `ok`.

## Points without a silent host

The layouts now extend to the newest label of any stream.

The first design assumed that no change of the volumes takes effect below that label, so that layouts could stay append-only. That is true of additions and growth, but a removal could take effect at the last point of a silent host.
The layouts would then have required that host's stream for points that the site offers without it. So they are truncated at such a removal, and built again.
Building the whole incomplete interval again at each pass is simpler, but a restored site would then rewrite layouts from an older specification.

Three readers took the last layout's end for the last point: the choice of a direction for an import, the export's warning, and the check for newer points before a failover.
The last of those would have read the store in nearly every unplanned failover, and waited 10 s for a hung one. So the definition also records the last complete point.
That field names the layouts' end to which it applies, because release 0.6.0 preserves an unknown field while it extends the layouts.

The uploads of different streams are up to about 5 s apart, so the warning about later writes needs a difference of 10 s.

## Held bookmarks

| Option | Stored per bookmark | Result |
|---|---|---|
| Make it a snapshot point | The blocks that changed since the previous snapshot | A final cut has one GSN per stream, but a snapshot point has one for all. Each snapshot also lengthens the chain, and so brings the next full copy forward. |
| Keep its cut, as for an open image | The log since the previous snapshot, at most an hour | Chosen. The streams of 0.6.0 already keep such cuts, final ones included. |

A bookmark that precedes the archive's start is only reported in `gaps`. Storing it would need a layout and a coverage range that neither the specification nor the journal has any more.

The simulation's new check of held bookmarks found two mistakes in that report, both after a reattachment. At first, streams checked only the cuts below the floor, and the status hid the intervals before the
archive's new start. Then a stream's verdict came a second later than its coverage. The status now also tests each hold against the intervals and the first range, which arrive with the coverage.

## Earlier bases

A journal that is full trims continuously, so a base at its oldest image is overtaken. The newest base then continues with the newest archived image, which would make an earlier base useless.
An earlier base follows the journal's floor instead, and is valid from the last floor that it has read. It is abandoned once the floor leaves its interval.

## Sizes after a detachment

Keeping every size while a former archive exists is a smaller change, but a volume has a limit on the number of its sizes, and it would not repair archives of 0.6.0. So the sizes come back from the layouts.
