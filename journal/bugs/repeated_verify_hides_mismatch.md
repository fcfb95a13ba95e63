# A repeated `verify` hid the mismatch that it had repaired

Found by an independent model tester (`repeated_verify_hides_mismatch.py`, twice).

## Symptom

The client repeated `verify` at another appliance. The first attempt had replaced good blocks of the copies, so the second exited
with 0.

## Cause

`verify` took an `operation_id` and never read it. An error during the repair also replaced the result.

## Fix

The result is stored in the group's command log before the repair. An attempt looks for it after its own comparison, so it also
sees a concurrent attempt's. A failed repair is a warning in that result.

## Test

`test_repeated_request_reports_the_mismatch_that_the_first_has_repaired`.

## Cost

The repair needs the source etcd. A repeated attempt lists at most 100 mismatches.
