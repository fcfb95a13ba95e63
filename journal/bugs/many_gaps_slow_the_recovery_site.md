# Many gaps slow the recovery site

Found by a model's review of the design, and measured on the data structures alone.

## Symptom

With 100,000 retained ranges in each of 40 streams, on a busy machine, the best of three:

| Work | How often | Before, ms | After, ms |
|---|---|---|---|
| Copying a summary, on the event loop | Per copy, every 100 ms | 14 | Only the last range |
| The same, under the journal's lock | Per copy and maintenance step | 14 | Only the last range |
| Searching the streams for an unheld resync | Per pass of the trimmer | 18 | 0.002 |
| Listing the offered ranges | Per lookup of a time | 526 | 181 |

Seven such copies would have filled an appliance's event loop.

## Cause

A summary has every retained range, and was copied whole where only its end matters.

## Fix

The periodic sample and maintenance take the last range. A new primary completes the sample from its own log, once. The coordinator remembers where the last range of each reason starts, and
continues each search from its previous result.

The list is still unbounded. Each segment's header has all of it, 5.6 MB twice at this size, and a lookup of a time is still linear. Bounding it needs a new segment format, or dropping
offered points. [Waiting for late grants](../late-grants.md) has removed the cause of nearly all gaps instead.

## Test

`LaterSummaryCompletesASuffix` and `SearchesDoNotDependOnTheirOrder` check the results. No test checks the cost.
