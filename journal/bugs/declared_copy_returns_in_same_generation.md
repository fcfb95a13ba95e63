# An older copy returned after its declared loss, and was served

Found by an independent model tester (`declared_copy_returns_in_same_generation.py`), who was checking earlier fixes.

## Symptom

One volume read old data beside a current one, under the old URIs.

## Cause

With no copy known, the failover was not repeated, and the stream was excluded only seconds later, with its new history.

## Fix

`copy declare-lost` excludes such a stream before it declares the loss. During a failover or failback it repeats the failover
instead.

## Test

`test_restore_generations.py`.

## Cost

None.
