# A cancelled failback leaves a volume without evidence, so a blank disk is served

Found by `operator_sequence` 93020111 on `701295ec`.

**Symptom.** A failover cancelled a failback that had not yet written to one volume. That volume's host was killed, and its file emptied. The splitter did not refuse it.
Another failover excluded the host, and after the failback the zeros were replicated, with a warning and a held `before-resync` bookmark.

With real processes, `failback --prepare`, a repeated `failover`, a kill and an emptied file make the host serve zeros, on `205d0bbf` too. Without the first two commands, the start refuses the file.

**Cause.** Each copy round calls `prepare_replacement`, which discards the fingerprints and `has_durable_data` before any write. A volume that is not written stays trusted after the cancellation,
but only a clean stop, a new write or the end of a failback stores new evidence. The comparison skips marked regions. The seed's host had marks from a power loss before the failover, which probably covered all of its data.

**Fix.** A volume that is not refused keeps its evidence until the store that precedes its first overwrite, or until the failback ends. That adds no store.

**Test.** `test_blank_disk_is_refused_after_a_cancelled_failback[True]`.
