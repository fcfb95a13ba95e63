# An old disk that differed only in marked regions was replicated unasked

Found by an independent model tester (`old_disk_replicated_async.py`).

## Symptom

An asynchronous host lost power, and returned with a snapshot of its volume and state file that lacked a flushed, replicated write. Later points
lacked it too, with the health `ok`.

## Cause

The comparison skips marked regions. The state counter, which shows that a state file is old, advanced only with the fingerprints, up to 250 ms after
a flush.

## Fix

The counter advances 10 ms after a flushed write, and the next batch carries it. That refuses the snapshot unless the power is lost within about one
batch. The rest cannot be fixed, as shown below. So after each loss of the page cache, the recovery site holds the last point before the resync for 24
h, as `before-resync-POINT`. If the resync replaces a committed block that no client has written since the start, the hold has no limit, and the status
has a reason until the operator deletes it. A block's age is unknown, so an unreplicated write that survived the power loss counts too. A stop with a large
backlog is not reported, because its marked blocks always differ.

## Why a case remains

Let block B be marked, hold X, and then receive Y, which is flushed and committed. Compare two histories:

- The power fails, and the volume is replaced by a copy in which B holds X.
- A client writes X to B again, the kernel writes the page, and the power fails before the record leaves the host.

The second write needs no store of the state file, because B is marked. So the volume, the state file and the recovery site are the same in both, and
the page cache is gone. The second is a plain power loss, after which the volume must be served and X, which may have been flushed, replicated. No
check can refuse only the first. Storing each write's hash before the write would tell them apart only as long as the state file is not replaced too,
and would put a sync before every write.

## Rejected

Holding each batch until its counter is stored would close the window of one batch. But one hung state file would then stop its stream's replication,
and the case above would remain.

## Test

`old_disk_test.cpp` has the snapshot. `test_old_snapshot.py` has the hold, and the report of the remaining case. `operator_sequence` no
longer avoids the case. Its oracle accepts the old content only if the host is asynchronous, has lost power or stopped without a digest, and a held
`before-resync` bookmark has acceptable content that differs from it only in marked blocks.

## Cost

Up to 25 stores of each state file per second while clients flush, instead of 4. A held point for 24 h after each power loss of an asynchronous host.
