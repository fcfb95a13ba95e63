# Hung storage on a host

## Problem

The splitter's event loop called `pwrite` itself, and all volumes shared 96 worker threads. With one volume on a paused
`nbdkit` behind `nbdfuse`, one write stalled every request of the host. So did 128 reads, for the requests that need a worker.
The rule that moved a slow volume to workers could act only after the blocked call had returned.

## Options for writes

| Option | Outcome |
|---|---|
| Every write on a worker, or a thread per volume | Not built. It adds two wakeups, [about 50 µs each](polling.md) on a virtual machine, to a write that takes 3 µs. |
| `RWF_NOWAIT` or io_uring | tmpfs and FUSE cannot write without blocking, so the ring uses kernel threads. [Measured earlier](speed.md#io_uring): 8.5 to 12.5 µs more per write. |
| An event loop per volume | Not built. The volumes of a stream share one order of records, one buffer and one grant pipeline, which would all need locks. |
| **Write on the loop's thread, and let a standby thread take over the loop if the call blocks** | Built (`InlineJobRunner`), as Go's scheduler does for system calls. A batch of writes costs two atomic operations, and a busy host 200 wakeups per second. |

A write is now in progress between two turns of the loop, like a job, so the simulation can stall it and crash the process
meanwhile. Small writes run in order, so that overlapping ones need not wait for each other: under a zipf load the hottest block
gets more than one write per turn. Each volume's other jobs get at most 32 threads (`DeviceJobQueue`).

## A wrong guess

The test with FUSE then passed, and the work seemed done. Its state files were on another file system. With `fsfreeze` on a file
system that held the state too, the loop still stopped: the write log is a shared mapping, and the first store after a writeback
takes a page fault that waits for the file system.

The log cannot simply move to memory, because it must be lost or replaced together with the volume's page cache. Its stores cannot
simply become jobs, because each must precede a write, a reply or a batch. So the log lives in `runtime_directory`, and a job
copies it beside the volume (`MirroredVolatileFile`). At a start, a copy that is not the last one replaces it.

`tests/system/test_hung_volume.py` has the three cases.

## Limits

While one write hangs, the other volumes' writes use workers. A splitter cannot stop cleanly until the storage answers.
