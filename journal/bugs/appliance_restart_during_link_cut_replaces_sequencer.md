# A restart during a link cut replaced a healthy coordinator

Found by an independent model tester (`test_restart_during_link_cut.py`).

**Symptom.** The link is down, and an appliance that coordinates nothing restarts. About 5 s later it took the group, which left a gap.

**Cause.** A new process assumed contact with the other site for 5 s, which is also how long a peer must lack a contact that another has.

**Fix.** It assumes that contact for 2.5 s.

**Test.** `GroupElectionTest.RestartedApplianceWithoutTheLinkReplacesNoLeader`.
