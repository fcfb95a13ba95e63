# A slow name lookup failed reading commands

Found by an independent model tester (`slow_lookup_exceeds_client_timeout`); 0.4.0 has it too.

**How it showed.** With two of three name servers lost, `group status` failed after 8 s.

**Cause.** The client's connection timeout included the first lookup, which takes 5 s for each lost server.

**Fix.** The timeout starts when the name is resolved. The system's resolver limits the lookup.

**Test.** `test_cut_off_nodes.py`.

**Cost.** Without any name server, a command fails when the resolver gives up, by default after 10 s per server, and not after 8 s.
