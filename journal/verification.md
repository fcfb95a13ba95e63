# Pacing `verify`, and verifying in the background

Linux does not report a write from another machine, through another device node or to an old mapping, and no kernel reports a damaged
disk. Only a comparison finds them, and `verify` was too heavy to schedule: it [saturated the disk](bugs/verify_overwrote_good_copies.md).

## Design

Every verification uses one function for a slice, one record of mismatches per volume, and one pacer per host.

| Question | Choice | Not chosen |
|---|---|---|
| What limits the reads? | A share of the time, so that a slow or busy disk gets fewer | Only a rate: no default suits both a hard disk and NVMe |
| Per volume or per host? | Per host, because volumes may share a disk. A host with many disks verifies more slowly than it could. | Per volume: 15 volumes at half of the time each saturate one disk |
| How does a mismatch outlast a restart? | One flag in the state file, and a new pass | The extents: they do not fit a slot of 8 KiB |
| Do commands share the background's position? | No, each has its own pass | One position whose pace rises: a result must not include slices that were read before the command |

A request that overlaps a background read may wait for it. If reads take under 1% of the time, such requests alone cannot make up the
slowest 1%. So each read of 1 MiB is followed by a pause of 150 times its duration. The rate of 4 MiB/s limits the recovery site instead,
which reads as much per host and copy.

## Measurements

A `verify` of a device that reads 50 MiB/s took 26 to 28 MiB/s of it.

Two hosts in separate groups each wrote 3,750 times 8 KiB per second for 15 s, to a full volume of 512 MiB on one virtual disk. One had the
background verification and one did not, and they swapped after each run. Other work kept the load average of the 32 cores at 99 to 109.

| Load | Verification | Write p99 of each run, ms | Mean |
|---|---|---|---|
| Default | Off | 8.4, 10.9, 7.9, 9.6, 6.3, 9.2 | 8.7 |
| | On | 7.3, 9.9, 9.0, 12.3, 8.0, 8.0 | 9.1 (+4%) |
| `--fua-logs` | Off | 20.3, 26.9, 19.7, 24.2, 26.6, 28.0 | 24.3 |
| | On | 23.9, 25.6, 20.8, 24.1, 26.5, 29.1 | 25.0 (+3%) |

Single runs differ by -13% to +28%, and waiting for a CPU dominates these percentiles, so they do not prove the target of 10% for an
idle machine. Both hosts also shared the disk. The pauses held the reads at 0.8 to 1.3 MiB/s.
