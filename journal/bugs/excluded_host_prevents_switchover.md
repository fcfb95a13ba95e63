# A failover without some hosts could not switch over

Found by reading.

**Symptom.** After `failover --exclude-host`, `switchover` was refused until the lost site returned. `volume remove` of the excluded volumes was refused too.

**Cause.** The standby hosts must have every volume of the group, and only a volume that prevented a failback could leave a failed-over group.

**Fix.** An excluded volume of a group with standby hosts can leave it too, and the refusal says so. The other direction applies that removal like one that it has missed.
The switchover does not remove the volumes by itself: that cannot be undone, and a switchover can still be cancelled.

**Open.** The other refusals need a change of the standby direction's specification, which only the lost site can commit.

**Test.** `test_failover_without_a_host_switches_over`.
