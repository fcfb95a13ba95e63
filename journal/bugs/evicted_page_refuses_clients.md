# An evicted page refused clients after a plain kill

Found by an independent model tester.

## Symptom

The splitter was killed while a client had unflushed writes, and the kernel evicted `STATE_PATH.writes` before the restart. The client was refused, although
nothing was lost.

## Cause

That page's presence in the cache was the only proof that the file system had not been shut down and mounted again.

## Fix

The page also has the inode number of the file system's directory in `/sys/fs`, which the kernel creates with the superblock. If that is unchanged, and `syncfs`
reports no failed writeback, the page was only evicted. Mount identifiers would not do, because each run of the service has its own mount namespace.

File systems without such a directory, as NFS and FUSE, keep the previous rule. Using their superblock's directory in `/sys/class/bdi` was built and undone:
such a mount outlasts the cache of its server, and `syncfs` reports nothing, so a real loss went unnoticed (`fuse_backend_loss_is_unnoticed.py`, by an
independent model tester). The needless refusal on FUSE is an expected failure.
The client's kernel has the same state whether or not the server has kept the evicted pages, so admitting the clients in one case admits them after a real loss too. Reading the data back would need a checksum of every unflushed write, and the log has only the last ones.

## Test

`test_storage_failures.py`, which also has the shutdown that must still refuse clients.

## Cost

Such a start syncs the file system.
