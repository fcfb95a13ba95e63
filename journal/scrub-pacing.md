# Pacing the scrub

0.1.0 began a new pass 10 s after the last one ended. An appliance with more than 160 MiB therefore read at close to the
scrub's 16 MiB/s for most of its life, and an idle one never stopped working.

| Option | Why not |
|---|---|
| One pass a day, with the time of the last pass on disk | A disk that was swapped or damaged during an outage, the likeliest moment, would go unchecked for up to a day. It also needs the wall clock, and the bit-flip tests would need a setting of their own. |
| A fixed 1 MiB/s | Still permanent, and a terabyte would take 12 days. |
| **A pause of a quarter of the uptime, from 10 s to 24 h** | Chosen. |

A copy is checked often while it is new or just restarted, and daily after four days. With passes of negligible length the first
day has 39 of them, not 8,640. The tests run with the product's own pacing and are unchanged.

A fixed 16 MiB/s, or 4 MiB/s for a busy stream, would take 43 to 172 days for an appliance of 62 TB (calculated). Each copy now also
accumulates a backlog at its size per 14 days, and takes extra steps of up to 32 MiB for it. That is 51 MB/s for that appliance, and
changes nothing below 5 TB. Scaling the appliance's shared turns was rejected: one large copy among a thousand small ones gets a turn
every 250 s, and would need steps of 800 MB under the maintenance lock. The scrub still pauses while appends are slow.

A pass over terabytes takes days, so restarts would keep its end from ever being checked. The journal saves the position every
64 MiB, and the first pass after a restart continues from it.
