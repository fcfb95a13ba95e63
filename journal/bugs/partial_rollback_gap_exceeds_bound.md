# An asynchronous `rollback --volume` leaves a longer gap than its scenario allows

**Found by** the simulation: `partial_rollback` seed 230, one of 300. The gap is 646 ms, and the bound 620 ms. Every point is exact.

**Evidence.** The hosts close their ranges at 8.55 s and open the next at 8.73 s. But the last point before the gap has the time 8.08 s, so most of the gap precedes the closing.

**Open.** A range ends at its stream's last watermark, which is the probable cause. No fix was tried, and the bound is unchanged.
