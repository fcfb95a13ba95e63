# A group of 1,000 hosts did not start

**Symptom.** 621 hosts attached, and then none for two minutes. On a busy machine, 400 hosts did not start either.

**Causes.** Each made an overload sustain itself.

- Attachments committed one at a time, and a request stayed queued after its host had timed out and repeated it.
- The sequencer's event loop interleaved up to 1,024 TLS handshakes, so most exceeded their timeout after using their CPU time.
- Each failure made a host connect to another appliance.
- During a gap, the recovery coordinator searched for points once per host, over all hosts.

**Fix.** Attachments are admitted 64 at a time and committed together, retries back off, handshakes run on workers, the hosts of a large group keep their
appliance, and the searches are linear or binary. The group starts in 14 to 15 s.

**Tests.** The simulation's `many_hosts` covers the attachments. Only `bench/run thousand-hosts` covers the rest.
