# The journal of an idle stream

## Problem

After 48 simulated hours with 24 h of retention, two nearly idle streams held 78 MB. Their watermarks, two a second of 112 bytes,
explain only 39 MB. The other half was segment size: an idle stream never fills a segment, which was sealed only when the trim point
entered it and released a whole retention later.

## Options

| Option | Per stream and day | Result |
|---|---|---|
| Seal a segment after 1/32 of the retention | 20 MB | Kept |
| Drop all but one watermark per second when sealing | 10 MB | Not built. Positions would have holes, which catch-up, truncation and repair rely on not having |
| Compress runs of watermarks when sealing | Under 1 MB | Not built. The active segment stays large, and a truncation can fall inside a run |
| A 12-byte frame with the differences from the previous batch | 2.3 MB | Kept |

The sizes are calculated. The frame loses nothing: a scan returns the original batch, so nothing above the scanner changed. A span ends
after 128 such frames, because a search by time would otherwise expand 21,000 of them.

`retention_24h` now passes with its bound lowered from 64 to 16 MiB, of which its writes take about 8 MB. It needs 2.6 minutes of CPU for
64 million events with a flat profile, so it stays out of `ctest`; `IdleStreamStaysSmallAndKeepsEveryLabel` covers the journal's part.

## What failed

Sealing by age gives an idle stream 32 live segments, which qualified it for recycling. A stream that had been busy would have kept
64 MiB files under segments of 70 KB forever. Spare files are now limited by bytes, not by count.
