# An archive's repair marks bytes as lost that the journal has

Found by `archived_restores` 93040045 on `701295ec`. The system test also fails on `205d0bbf`.

**Symptom.** A group failed over to an archived point, and the fetch ended. An object of that point was then damaged. After the repair, `archive.gaps` ended at the failover,
but `archive export` of the newest point failed with "was lost before it was archived". The journal served that point intact. In the seed, undoing the damage did not help.

**Cause.** `find_missing_base` starts the new base at the failover's revert. That image is within the fetch, so the bytes that differed come from the damaged object, and not from the fetched records.
`SnapshotCopier` stores a marker of lost data for each sector of 512 bytes that it cannot read. The later log hides a marker only where it has a record, and the fetch wrote only the bytes that differed.
If the failover undid a write that was not aligned to sectors, the rest of that sector stays lost in every later point. In the seed, the fetch wrote 4,088 bytes at offset 191940354, and both ends kept a part of a marker.

With aligned writes, the seed's markers affect only the points within the fetch. `archive.gaps` omits those too, because the span graph does not know of markers.
In `archived_restores` 93041510, the damaged object blocked the fetch, so no intact source had those blocks. But the markers made the loss permanent for the points of that time:
they stayed unreadable in a copy of the bucket with the object restored.

**Open.** The source was frozen. A base at the fetch's end would need no archived object; that was not tried. Rewriting the sector makes the later points restore.

**Test.** `test_points_after_a_fetch_restore_although_its_object_is_damaged` is an expected failure with a write of 100 bytes, and passes with one of 512.
