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

[Waiting for late grants](../late-grants.md) has removed the cause of nearly all gaps. The list stays unbounded, because a bound would drop offered points. Its other two costs are bounded instead:

- **Headers.** Each had the whole list, 5.6 MB twice at this size. A header now repeats at most 64 ranges, and names the segment that has the earlier ones. Opening a journal follows that chain.
  A [damaged header](damaged_old_header_stops_the_journal.md) in it is replaced by a replay. One whole list is still written after each opening or truncation.
  Naming only a whole list, which is rewritten periodically, needs one read instead of a chain, but by calculation saves only 3/4 of the bytes in a log of 32 segments.
- **Lookups of a time.** Each range has the highest label up to it, and each stream its largest step backwards. Two binary searches then bound the ranges that matter.
  A lookup that meets labels out of order is repeated with all ranges.
- **Searches for the latest point.** While the streams share no recent point, each report searched all ranges since the last one: 500,000 intersections for 1,000 reports, by calculation. The coordinator now remembers
  the gap up to the lowest coverage, which no later report can fill unless a stream restarts or withdraws points. `ReportsWithoutACommonPointDoNotRepeatTheSearch` counts under 5,000.
- **`point list`.** It exceeded the message limit at about 230,000 gaps. It now lists the newest 40 MiB, and the ends of each older generation, by which a site chooses a point's direction (`PointListingTest`).
  That omits some ranges of lists that still fitted. Pages would have needed a new request field, and a merge of two directions' pages.

## Test

`LaterSummaryCompletesASuffix` and `SearchesDoNotDependOnTheirOrder` check the results. `HeaderRangesTest` and `RangesNearTimeTest` count the ranges, and compare the results with those of the whole list.
