# Sharing write latency between the copies of a disk

`slow_disk` seed 13, and no other of 96, exceeded its 3 s of lag with 3.08 s. A copy counts as slow after three slow writes with
records. On a throttled disk the writes grow to over a second each, so one backup had only two, although a primary on the same disk
had already been replaced as slow.

Each copy now reports at least the highest filtered latency of any copy on its disk in the last 2 s. All 96 seeds pass. Two options
were rejected without being built: counting the write in progress does nothing for a backup, which replies only when it ends; and one
filter for the whole disk would count a single stall once per stream. The change has not run on separate machines.
