# An appliance's report exceeds the message limit

Found by a model tester.

## Symptom

With 1.05 million ranges on one appliance and one failed poll, the appliance counted as down, bookmarks stayed pending, and `failover` hung.

## Cause

A request without known ranges was answered with every range of every primary. That reply exceeded 48 MiB and was dropped, at each retry.

## Fix

A reply has at most 32,768 ranges, and the coordinator requests the rest before it uses any of them. A partial summary would have understated the newest point.
Remembering the known ranges across a failed poll would not have helped a new coordinator. An appliance or a coordinator of 0.6.0 still exchanges one reply.

## Test

`ReportPagesTest`, and the tester's script.
