# Thinning dropped the last point before a bulk overwrite

Found by an independent model tester.

## Symptom

With default settings, a volume was written, idled, and was overwritten in six phases. No point had its first content.

## Cause

The schedule keeps the newest point of each interval, which is after an overwrite that began inside it. At the size limit the
oldest point outlasted that one, and the default limit had room for only one full image.

## Fix

`OverwriteDetector` samples the committed bytes, and marks the point before a rate of at least twice the preceding 8 s that adds a
quarter of the volumes or of the journal. The 32 largest are exempt from the schedule, and go after the scheduled points at a
limit. The default `thinned_size` has room for two full images.

A marked point is stored as a pin at once, so a later coordinator keeps it too. An overwrite that does not double the rate, or that
begins while the group has no coordinator, is not marked.

## An overwrite that does not double the rate

It stays open. The sizes and times of its writes can equal those of the normal load, so only addresses could tell them apart, and a load that appends or
sweeps its volumes has the same ones. Keeping the point before every possible start is keeping every second, which is the limit on `journal_size`.

## Rejected

The superseded bytes per pin show an overwrite only after a merge, by which time the schedule has dropped the point.

A first version dropped a marked point only in a round that had dropped no scheduled one. Trimming adds a scheduled point before
every round, so marked points stayed far above `thinned_size`, and `thinning_limits` never finished. One scheduled point, whose
storage is known exactly, no longer defers them.

## Test

`overwrite_detector_test.cpp`, `kept_points_test.cpp` and
`test_point_before_a_bulk_overwrite_outlasts_the_others_at_the_default_limit`.

## Cost

Kept points can use the volumes' size once more by default. They still yield to a disk that is short of space.
