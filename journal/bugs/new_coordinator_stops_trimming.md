# A new coordinator trims nothing while a stream has no copy

Found by a review of the design. **Open.**

## Symptom

With every copy of one stream down and a change of the coordinator, the journal reached 10.8 times `journal_size`. Without the change, trimming continues.

## Cause

The streams' summaries are only in the coordinator's memory. Without one, the newest offered point is unknown, and a trim could pass it without a pin.

## Options

Trimming without the unknown stream was tried. The journal stayed at 0.85 times `journal_size`. But after a loss of the source site and the return of the appliance, the group offered no point at all,
and could not fail over. The other options come from reading the code.

| Option | Obstacle |
|---|---|
| Trim, and pin the last point that etcd has | It loses offered points, and in synchronous mode acknowledged writes of the other streams' last common point. |
| Trim only if the latest point is pinned already | The appliance that fails is often the coordinator too, so no pin exists yet. The derived pins of the unknown stream would also have to be carried over. |
| Pin each watermark that the stream's host has in flight, since its coverage ends at one of them | It needs a new report from the host through both coordinators, and a host that is up. |
| Store each stream's coverage in etcd | It is always older than what has been offered or acknowledged. |

The growth loses no data, and ends when a copy returns.

## Test

`test_new_coordinator_trims_while_a_stream_has_no_copy`, expected to fail.
