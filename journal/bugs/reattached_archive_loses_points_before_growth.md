# A brief detachment of the archive removed the points before a growth

Found by a model tester.

## Symptom

After `--archive none` and the same URL again, neither the site nor an import offered the points before a `volume grow` or `volume remove`.

## Cause

Without a URL, the specification dropped the sizes and volumes of trimmed points. A point is offered only if the specification has its volumes.

## Fix

An import takes the missing streams, volumes and sizes from the layouts. A reattached group takes the sizes. It does not get a freed volume back, so only an export or an import reads those points.

## Test

`test_archive_obligations.py::test_points_before_a_growth_and_a_removal_outlast_a_detachment`

## Cost

A volume that only the layouts have is imported with 512-byte sectors.
