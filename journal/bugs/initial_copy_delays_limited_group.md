# An initial copy delays a group with a bandwidth limit

Found by an independent model tester on `0c6509e`.

**Symptom.** At 5 MB/s, `volume add` delayed another host's synchronous writes by 5.9 and 13.7 s. A link of that rate delayed them by 0.05 s.

**Cause.** By reading: the relay's limiter has one queue for all batches of a group.

**Fix.** An initial copy gets only the bandwidth that the writes leave.

**Test.** `test_synchronous_writes_overtake_an_initial_copy`.
