# A late consent discarded another disk

Found by reading, and then reproduced.

## Symptom

`failback --discard-unreplicated` starts while the link is down. The splitter then restarts with another disk, and the link returns
within 30 s. The failback overwrote that disk without a salvage image, although the consent was for the earlier one.

## Cause

A host applied the consent to each disk that it had open under a specification without it. The source site's copy of the
specification can be older than the command.

## Fix

Each host reports a random `disk_set_id`, which changes whenever it opens a volume. The command stores the identifiers that the recovery
site knows, and the consent covers only those. An outdated report causes a salvage image, never a loss.

## Test

`test_failback_saving.py::test_discard_option_does_not_apply_to_a_disk_that_is_opened_before_it_arrives`.

## Cost

The command first waits for a recent report: about 0.5 s, or 2 s while the link is down. If a host opens one volume after the command,
all of its volumes are saved.
