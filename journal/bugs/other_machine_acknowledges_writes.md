# A splitter on another machine acknowledged writes while no source appliance answered

Found by a model tester.

**Symptom.** The state files of a crashed host were started under another machine identifier, with the source appliances down. Writes were acknowledged without `host accept`.

**Cause.** The splitter saw that its state files named another machine, but only told the coordinator. Without a reply, it acknowledged writes as after any crash.

**Fix.** On another machine, writes wait for the attachment, as they do after a clean stop.

**Test.** `test_other_machine_acknowledges_no_write_while_no_appliance_answers`.

**Cost.** A host that has moved accepts no writes until it reaches a source appliance.
