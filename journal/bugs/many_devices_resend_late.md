# Open: many devices resend later than 3 s after a splitter's return

Found by reading.

## Symptom

`bench/run splitter-restart` kills the splitter with a write in flight on each device. These runs had two CPUs in software emulation, on a 32-core
machine with a load average of 78 to 123.

| Slowest write after the return | The driver's timer at 2 s (kept) | At 0.9 s |
|---|---|---|
| 4 devices, 6 runs each | 1.4 to 2.6 s | 1.3 to 1.8 s |
| 200 devices, 2 runs each | 9.9 and 13.6 s | 11.1 and 15.2 s |

## Cause

Each device needs a handshake, a store of its state file, and a netlink command, and the emulated CPUs were nearly saturated. The time without emulation
is not measured.

The supervisor does not reconnect serially: with a fake driver, 200 devices reconnected to a server that ended no handshake before all had begun.
The kernel executes netlink commands one at a time.

## Attempt

The shorter timer did not help 200 devices, and doubles the kernel's messages about waiting requests.

Of the three costs per device, the protocol and the kernel do not require the store, because the state file already has that attachment.
A handshake no longer waits for it. The device's first write starts it in the background, since only a write makes the new run's identifier evidence of another disk.

On an otherwise idle machine, with 5 trials each, that and the [concurrent start](many_volumes_start_serially.md) gave:

| 200 devices | Before | After |
|---|---|---|
| Slowest write after the return | 3.2 to 3.9 s | 3.0 to 3.7 s |
| From the host's silence to its attachment, in the last 3 trials | 15.4 to 17.3 s | 7.6 to 8.8 s |

So most of the first table's delay was the machine's load, and the store was not its cause. The outage is about 8 s shorter, but the promised 3 s is still missed.
The host's first report also followed its attachment by 2.4 to 3.3 s, which suggests that the stores and checks of 200 volumes take that time. That was not profiled.

## Test

Only that benchmark measures the time. `RecordedDeviceReconnectsWithoutAStoreOfTheStateFile` and `ReconnectsAllDevicesConcurrently` count operations.
