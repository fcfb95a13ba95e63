# A slow disk or link delays appends for longer than the scenarios allow

Found by seed sweeps of `slow_catch_up` (29081822) and `slow_appliance_link` (29094929). **This is open.**

## Symptom

A host's lag exceeds 3 s. No data is lost.

## Cause

| Scenario | Cause |
|---|---|
| `slow_catch_up` | Probably a late enforcement: a transfer that gains slowly reaches its deficit only after minutes, and appends then wait for it. |
| `slow_appliance_link` | The backup is removed only after the lag and the fall in throughput have both shown, which can take 3 s. |
| `slow_single_queue_link` | With all connections in one queue, the appliance behind the slow link misses its peers' pings. In the traced seed, it removed a healthy backup as unreachable. |

## Status

Both seeds pass now, but only because other changes have shifted their random draws. Nothing was changed for them.
`slow_appliance_link` passed seeds 1001 to 1150. The model with one queue is back as `slow_single_queue_link`, and fails 6 of
16 seeds. `ctest` expects that failure.

Untried: a primary that reaches fewer peers than another appliance gives up its role instead of removing a backup.
