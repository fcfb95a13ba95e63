# A planned failover omitted a joining volume

Found by an independent model tester.

## Symptom

`failover --planned` during an added volume's initial copy succeeded without a warning. It omitted that volume, and served a
later write that depended on it.

## Cause

The drain waited only for the streams that points require. The check of a repeated `--planned` skipped joining streams too.

## Fix

The transaction that begins the drain refuses a joining volume outside the excluded hosts; no volume can join during a drain.
The failover also stops if its cut has lost the drained point or a volume.
Waiting was rejected, because an initial copy can take hours. An unplanned failover and `bookmark create` warn about every volume that they omit.

## Test

`test_omitted_volumes.py`.
