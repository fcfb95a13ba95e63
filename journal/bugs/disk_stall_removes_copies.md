# A disk's stall, or a catch-up, removed healthy copies

**Found by** a model, in the full-size run of 895dc6e8, and in a simulated catch-up.

**Symptom.** In 300 s without a fault, 7 copies left their sets as too slow, and 9 primaries changed. All followed two stalls, in which the appends of a virtual disk took 1.1 to 1.3 s.
In the simulated catch-up after a link cut, backups with a fast disk and link were removed too, and their primaries' roles after them.

**Cause.** A disk counted as slow after a lag of 1 s and 1.25 s of high latency, which one stall satisfies. A backup that was silent for 1.5 s counted as behind a slow link, whatever its disk did.
The verdict on a link also needed only a lag and a drop of the throughput. A catch-up always has the lag, and a stream's share of a saturated link varies by over 30%.

**Fix.** Both limits are 2 s. A link's verdict requires the lag to have grown by half since before the drop, as a disk's did.

A stall cannot be told from a failure until it ends, so the limit is the highest that keeps the scenarios' lag under 3 s.

**Cost.** Beside a disk that stays slow, the lag reaches about 2 s instead of 1.3 s before the removal.

**Tests.** The scenario `stalling_disks`, which failed 8 of 8 seeds, and `DropOfThroughputDuringACatchUpRemovesNoBackup`.
