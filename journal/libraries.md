# Libraries for hand-written containers and process creation

Hand-written code should give way to a library wherever the library is no slower. Each pair below ran three times in
alternation, on a busy 32-core EPYC guest. The figures are thread CPU time.

## `DirtyBlocks`: replaced by CRoaring

Nanoseconds per random 8 KiB addition, and the memory afterwards. The CRoaring column is the bare `add_range`.

| Volume, additions | Map of 512-bit pages | CRoaring 0.2.66 |
|---|---|---|
| 1 GiB, 100,000 | 74, 80, 70 | 44, 35, 35 |
| 128 GiB, 100,000 | 866, 859, 881; 5.5 MiB | 193, 195, 202; 0.5 MiB |
| 500 GiB, 100,000 | 1,774, 2,026, 1,859; 5.4 MiB, **16 KiB blocks** | 271, 268, 202; 0.6 MiB |
| 500 GiB, 4,000,000 | 1,009, 844, 970; 6.8 MiB, 16 KiB blocks | 660, 615, 667; 16.4 MiB without a bound |

The precision matters more than the time: 100,000 scattered writes made the old map coarsen, so a resync sent twice the data.

The library has no memory bound and 32-bit values, so the doubling of the block size stays, and the file did not become
shorter. Its size query visits every container, hence the running estimate. A volume with dirty blocks beyond 16 TiB now
coarsens even when few are dirty. A lost bit is lost data and Debian's version is old, so a test compares random operations
with `ExtentSet`.

## `ExtentSet`: kept

Nanoseconds per addition, overlap query and removal.

| Extents | `ExtentSet` | `boost::icl::interval_set`, right-open |
|---|---|---|
| 64 random | 104, 104, 100 | 123, 121, 122 |
| 64 adjacent | 59, 60, 61 | 86, 87, 84 |
| 4,096 random | 399, 398, 441 | 439, 453, 503 |
| 200,000 random | 3,456, 3,195, 2,864 | 3,044, 3,419, 2,491 |

Small sets are the common case, once per image read, and ICL is 18 to 45% slower there. It also keeps no byte total, which
callers read in their loop conditions.

## `child_process`: kept

It is one `posix_spawnp` call with its attributes. Starting `/bin/true` cost the parent 262, 195 and 305 µs, against 3,940,
4,536 and 3,484 µs with Boost.Process, which forks.
