# First runs on separate machines

26 virtual machines: 8 + 8 appliances with 8 cores each, and 10 host machines with 4 cores; 40 ms between the sites. The
machines' traffic goes through user-space tunnels on their own cores.

- Raw caps with all three hops loaded at once: 300 to 400 MB/s into each source appliance, about 430 MB/s into each recovery
  appliance, and 185 to 220 MB/s of synchronous writes per recovery disk.
- 150,000 incompressible 8 KiB writes/s need 300 MB/s per recovery disk. The first run overflowed, tracked dirty blocks,
  and converged after the load ended with a resync of 726 MiB. Wrong first guess: the network. It was the disks.
- 400 hosts, 6,000 volumes, 100 groups, 20,000 writes/s: lag p50 0.95 s and p99 1.8 s, `group list` up to 1.4 s. The
  protocol thread of every appliance was saturated, by messages and not by bytes: each stream sent up to 50 watermarks a
  second, and each group polled each recovery appliance about as often.
