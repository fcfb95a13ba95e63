# A grant timeout is listed as a loss of cached writes

Found by a model's review of the design.

## Symptom

After a host's power loss, and until its first range was committed, every further gap had the reason of the loss, and so got a `before-resync` hold of its own.

## Cause

The volume's flag replaced the reason in every watermark, so that a discarded batch could not lose it.

## Fix

A gap that is due only to sequencing keeps its reason. It lies between two ranges of one epoch, so the earlier range commits first, with the flag's reason.

## Test

`GrantTimeoutAfterACacheLossIsNoFurtherCacheLoss`.
