# After a fast clock, times resolved to an old point without a warning

Found by an independent model tester.

**How it showed.** The sequencer was for 2 s on an appliance whose clock was an hour ahead. 25 s later, `rollback --at "10s ago"` restored the moment of the move, 18 s too early, and so did `archive export`.
The manual promises a warning if the clock ran backwards.

**Cause.** A time was compared only with the ends of the ranges, and with each stream's first later label. A backward step inside a range was invisible. A move of the sequencer used to begin a range, and now continues its term.

**Options.**

| Option | Result |
|---|---|
| Warn if a later range end precedes the first later label | One line, but silent again once the right clock has passed the fast one's labels. |
| Sample the ends of spans | They store their highest time, not their lowest, so a step inside a span is missed. The journal and the archive would each need it. |
| End the term at a backward step | Exact, but each step and each move between skewed clocks costs a gap. |
| Keep the backward steps in the stream's summary | Chosen. The journal and the archive both have that summary, and the label after a step is the lowest until the next. |

**Fix.** The summary keeps the 16 largest steps, and `FindLabel` returns one that follows its result and is not after the time. Steps that earlier releases have journaled are still seen only at the ends of ranges.

**Tests.** `test_time_that_a_fast_clock_has_passed_resolves_with_a_warning` and `KeepsTheLargestBackwardStepsOfRecordsAndWatermarks`.

**Cost.** One comparison per record, and up to about 500 bytes per summary after such steps.
