# A returning site doubles the `bandwidth_limit`

**Found by** a model tester.

**Symptom.** While a returned site's hosts were restored, the link carried 2.02 times the limit toward that site.

**Cause.** One direction's failback and the other's replication use the same direction of the link, and each had the whole limit.

**Fix.** The active direction's relays send their usage to the standby direction, which charges it to its own buckets. It needs cluster version 5.

| Option | Verdict, by reading |
|---|---|
| Half of the limit each, during a restore | It delays protection, even while the restore is idle. |
| One bucket for both | The buckets are at different sites, so every read would take another round trip. |
| Charging the bytes that the journal has committed | Those are uncompressed, so compressible writes would starve the restore. |
| **Charging the relays' own usage** | Exact, and late by 0.1 s and half a round trip. A lost report is not repeated. |

The same measurement now gives 1.06 times the limit, in one run of 12 s.

**Cost.** The restore waits while replication uses the whole limit. Each busy relay of a limited, paired group sends ten small requests a second.

**Test.** `test_replication_and_the_restore_of_a_returned_site_share_the_limit`.
