# The API read an unknown flag value as false

Found by an independent model tester (`api_flag_value_ignored.py`).

## Symptom

`"planned": "True"` ran an unplanned failover, which lacked the last writes. `force`, `undo` and `discard_unreplicated` were read
in the same way.

## Cause

The table of operations had no flag type, and `has_flag` compared the text with `true`.

## Fix

The table marks flags. Validation refuses any value but `true` and `false`, and OpenAPI gives the type `boolean`.

## Test

`test_api_flags.py`.

## Cost

A client that sent another value for false now gets status 400.
