# The growth of a block device left a gap

Found by an independent model tester (`device_growth_interrupts_history.py`).

## Symptom

The group had no points while the added part was read: 18 s for 60 GiB.

## Cause

A device has no holes, so its added part must be compared, and a stream with uncompared blocks has no open range.

## Fix

The added part is copied inside the open range, and clients keep the old size until that copy is committed. The points in between have the new size with only some
of the part's bytes, but no client has seen any of those, so they are consistent cuts. A synchronous failover already had that property.

An earlier prototype read the added part before the host published its size, and kept the range open if that was all zeros. It left no gap for 2 GiB of zeros, but
one block of data still caused one. It also delayed the growth, and every later assignment, for the whole read: 1 s for those 2 GiB in memory, although a growth must
show within 2 s at any size. It was not kept. These designs were not built:

| Design | Why not |
|---|---|
| Zero the added part | It destroys data that is already there. |
| Copy it inside the open range, while clients use it | The specification gives every later point the new size, so those points would have only some of the part's bytes, which production never had. That trades a visible gap for inexact points. |
| Close the range only when a client reads an uncopied block | A bookmark would differ from what a later read of production returns. |
| Copy it first, and publish the size afterwards, as `volume add` does | It is right, but the journal must then hold records beyond a volume's size and keep them out of its images, and `volume grow` becomes a workflow that outlasts restarts. An asynchronous volume's new space would also be unusable until all of it is read. |

## Test

`test_volume_paths.py::test_growth_of_a_block_device_leaves_no_gap`.

## Cost

The added part of an asynchronous block device is usable only after it has been read once. `group pause` ends the wait.
