# Congestion control between the sites

**Problem.** Every socket forced cubic, because BBR's pacing cost CPU on loopback (1.65 against 4.1 GB/s per core). No earlier run
had packet loss: the machines' MTU was 60,000, and the local link shaper ends TCP on both sides. With 1% loss each way at MTU 1500
and 40 ms, 0.3.0 was reported to commit 833 of 16,000 writes/s.

| Option | Result |
|---|---|
| BBR everywhere | Not built. It costs CPU inside a site, and its 200 ms probe with a window of four packets would stall grants. |
| Choose by the handshake's round trip | Not built. The test machines' LAN takes 1.2 to 3.2 ms, as a metropolitan link does, so no threshold separates them. |
| The router names the connections to the other site, and both ends select BBR | Chosen. |

One run with that change alone, on 2 hosts, 2 source and 3 recovery machines, with the same loss, MTU and delay, for 30 s: 15,955 of
16,000 writes/s committed, lag p50 0.40 s and p99 0.92 s, no resync. Host p50 was 6 ms, which this change does not address.
