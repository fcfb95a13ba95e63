# A held bookmark expired from the archive

Found by a model tester.

## Symptom

A bookmark with a hold of 30 days no longer exported once it was older than `retention`. The health was `ok`, and `gaps` was empty.

## Cause

Below the floor, the archive kept only its snapshot points and the cuts of archived images.

## Fix

The definition marks held bookmarks, and their cuts are kept. One that precedes the archive's start, has already expired or is unreadable is listed in `gaps`.

## Test

`test_archive_obligations.py::test_held_bookmark_stays_in_the_archive_until_its_deletion`, the test after it, and the final check of the simulation's scenario `archive`.

## Cost

A held bookmark keeps the snapshot before it, and up to an hour of log.
