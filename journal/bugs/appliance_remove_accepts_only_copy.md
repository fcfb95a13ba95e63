# `appliance remove` accepted the appliance with the only copy

Found by a model tester.

## Symptom

It reported another in-sync copy, although the other member had returned with an empty disk, or lacked a salvage image.

## Cause

It trusted the in-sync sets, which only a primary updates, and ignored child streams.

## Fix

A running member must report a copy of each stream and child stream, with the history and view of the copy set.

## Test

`test_appliance_removal.py`.

## Cost

One request per group and member. While the other members are down too, the removal needs `copy declare-lost`.
