# Damage to an archived object became a permanent loss in later points

It was a known issue of release 0.6.0.

## Symptom

After a failover to an archived point, one of its objects was damaged. The later points then failed to export, although the journal was intact and `gaps` omitted them.

## Cause

The repair stored a base of an image within the fetch. That read the damaged object, and recorded its sectors as lost. The fetched bytes replace only a part of a sector after an unaligned write.

## Fix

A base that finds lost data within a fetch fails, and is taken at the end of the fetch, where the journal has every block.

## Test

`test_archived_history.py::test_points_after_a_fetch_restore_although_its_object_is_damaged[100]`

## Cost

If the fetch itself cannot end, the archive gets no base until the object is restored or its blocks are overwritten. The status reports that lag.
