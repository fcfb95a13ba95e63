# A write that a rollback refuses fails the writes of other volumes

Found by a model's review of the design. It was not shown on the programs, because a host refuses a rollback while the volume has clients.

## Symptom

A write that was still in progress locally when its volume's restore began made every earlier unanswered write of its stream fail, although those were applied and replicated.

## Cause

The refusal was stored as the stream's highest failed ticket. That suits a fence, which applies to every volume. Longer waits for grants would have widened the window.

## Fix

A restore's refusal fails only its own write.

## Test

`WriteThatARestoreRefusesFailsNoEarlierWrite`.
