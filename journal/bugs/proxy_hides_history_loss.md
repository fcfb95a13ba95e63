# A stopped host misses a restore's loss

Found by an intermittent failure of that test, before the first fix was released.

## Symptom

After a restore from a backup, a synchronous failover had host0's later write without host1's earlier one. It failed 1 of 15 runs at first, and at least 24 of 30 with ten clusters at once.

## Cause

A stopped host detects the loss because its stream ends below a point that was once offered. That had two holes. The source coordinator's watermarks for that host raised the stream's end first. And the source site learns of offered points up to a second late.

## Fix

The proxy applies the same rule when it opens the streams, and flags its first watermark. That alone did not help, because of the second hole. So the proxy and the host also compare with the last watermark that the proxy has committed (`covered_gsn`).

That value is in memory, which left [another hole](restore_loss_unknown_to_idle_host.md).

## Test

`test_host_that_was_stopped_since_the_backup_does_not_extend_the_restored_cut`, with and without the proxy's watermarks.

## Cost

One field in the reply to `SyncHost`.
