# Health was `ok` despite a warning or a missing group

Found by an independent model tester (`health_ignores_warnings.py`, `check_omits_group_of_rebuilt_site.py`,
`brief_lag_resets_protection_alert.py`).

## Symptom

A group with one of two copies was protected in status, metrics and `group check`. A group that only the source site knew was left
out. A brief lag restarted the timer of the alert for a lasting reason.

## Cause

`compute_health` did not read the warnings, the merged list iterated over the recovery site's groups, and the alert tested for
exactly 1.

## Fix

Every warning counts, and adding one recomputes the health, in lists and metrics too. A host that has been stopped for 5 minutes
is a warning. The merged list has the source site's other groups, unless they are deleted. The alert tests for at least 1.

## Test

`test_group_with_a_warning_is_not_ok_anywhere`, `status_merge_test.cpp` and `alert_cases.yml`.

## Cost

Groups that were `ok` with a warning now alert.
