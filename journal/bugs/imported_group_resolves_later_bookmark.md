# An importing site served its own data for the original site's later bookmark

Found by a model tester.

## Symptom

The original site kept running after an import, failed over and created a bookmark. The importing site listed it, and opened its own point of that number.

## Cause

Imported bookmarks came from the original's current definition, without the import's `last_gsn`, and were reduced to their numbers.

## Fix

The definition is restricted to `last_gsn` when it is loaded, bookmarks included, and an imported bookmark resolves by name.

## Test

`test_archived_image_location.py::test_importing_site_lacks_the_later_bookmarks_of_the_original_site`

## Cost

None.
