# An emulated guest hangs during its boot

**Symptom.** In two CI runs, the agent of one guest did not read its first request within 600 s. No Tidemark program had run in the guest.
The one console log that was saved is empty, so systemd had not started: `loglevel=4` suppressed the kernel's messages.

**Reproduction**, with QEMU 7.2.22, Linux 6.1 and two vCPU threads:

| Boots | Conditions | Hangs |
|---|---|---|
| 177 | Four at a time, with a first request of 0.6 or 7 MB that was sent before the agent had started | 0 |
| 12 | All on one core, where each took 840 s | 0 |
| 195 | Twelve at a time on six cores, each ended when systemd started, with `loglevel=7` | 1 |

The first two rows contradict the first guesses: a timeout of systemd, data that precedes the agent, and a stall of a large transfer.

**Cause.** The hang followed `sched_clock: Marking stable`, where the kernel patches a static branch through a temporary `int3`. Both vCPUs were running
with interrupts disabled, and three of four register samples had the same address. The inference, not confirmed in QEMU, is that one vCPU thread translated the `int3`
while the other replaced it. The stale translation then traps forever, because the kernel's handler finds no `int3` in memory and resumes at the same address.

**One vCPU** was the first attempt. I reverted it after seven guest tests had failed, and the commit message blames it. That was wrong:
all seven had timed out in `cpack`, at a load average of about 340.

**First workaround.** A guest kept two vCPUs. The harness pings the agent after each boot. It restarts the emulator once if the console is silent for 90 s
and no Tidemark code can have run in that boot: the image is unmodified, or the kernel has not started `init`. A later hang still fails the test, and the error has the end of the console.

**Confirmed later, and not limited to the boot.** A guest that switched `kernel.sched_schedstats` on and off hung after 200 to 300 switches, with a vCPU stuck at the patched jump in `__schedule`.
With one vCPU, 2,000 switches passed. So a guest now has one vCPU. The guest tests took 493 s in CI instead of 311 s, on a busier machine, and still end before the others. They no longer run the kernel's NBD driver on two CPUs at once. The restart stays, because the boot's hang is too rare to show that it has ended.
