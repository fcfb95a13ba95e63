# The baseline

Commit `994778c95bb5deab81af27eea191d74e97aa36c7` is the first one on which the main job was verified end to end. Later versions are compared with it by
`bench/run headline` or `bench/run fixed-length`, in alternating runs.

## Correctness

```
TIDEMARK_FULL_SCALE=1 scripts/test system tests/system/test_{replication,nbd_clients,broken_ordering}.py
```

All 8 tests passed, in 328 s, on a 32-vCPU machine with a load average of about 60 from other builds and tests.

- 40 hosts, 600 volumes of 4 MiB, one group and 8 appliances per site. The load was 50,000 writes/s for 6 s, then 5,000 writes/s
  while 100 sampled points and the points of 20 consecutive writes passed the checker. A failover after SIGKILL of the whole source
  site, at 55,000 writes/s, passed too.
- The checker reports an `order` violation on `tidemark-broken-ordering`, and none in the same test on the real build.
- fio with verification, qemu-io, qemu-img, nbdcopy and nbdinfo work on production volumes and on test images.

## Speed

8 KiB writes, zipf, 50% compressible; 8 hosts, 32 volumes, 4 appliances per site; 40 ms and 2 GB/s; tmpfs; a 4 GB journal. Each column is
a single run.

| | `bench/run --rate 75000 --duration 8` | Headline search with 6 s trials |
|---|---|---|
| Machine | 32 vCPUs, shared (load average 73) | 32 vCPUs, otherwise idle |
| Sustained writes/s | 74,936 | 200,000 |
| Lag p50, p99 | 48 ms, 76 ms | |
| Host latency p50, p99, p99.9 | 1.1 ms, 4.8 ms, 7.9 ms | |
| CPU seconds per million writes | 133: splitters 51, source appliances 32, recovery appliances 47, etcd 3 | 104 |
| Link bytes per write | 4,289 | |
| Restore | 1,199,209 writes and 4 GiB verified | |

The second column comes from an allocator comparison, which kept only these two figures. With jemalloc preloaded, the same search
ended at 200,000 writes/s (p99 lag 137 ms), because the hosts achieved only 198,000 of 205,000. Journal bytes per write were not
measured: trimming began during the first run, but had not yet reached its writes.

## Peers

`bench/run peers`, one run on the shared machine while it was nearly idle (load average 4 at the start), 8 volumes at queue depth 32.

| Peer | Writes/s | CPU seconds per million | Dirty at the end |
|---|---|---|---|
| `nbdkit --threads 1` | 928,000 | 8.4 | |
| QEMU, unreplicated | 235,000 | 57 | |
| QEMU background mirror, no delay | 123,000 | 137 | 8 MiB |
| QEMU background mirror, 40 ms | 200,000 | 63 | 1,665 MiB, not drained after 20 s |
| QEMU write-blocking mirror, 40 ms | 1,252 | 304 | 0 |

The clients use Unix sockets here, as Tidemark's do.
