# Disjoint damage in both copies still lost a write

Found by a model tester, in two forms, after [the copies had learned to combine a batch](damaged_halves_are_not_combined.md).

**Symptom.** A bookmark was unreadable although each byte was intact in one copy. Either the damage of one record alternated between the copies (3 of 3 runs),
or one copy had lost a segment's first frames and the other a later part of the first record (4 of 11 runs). No wrong byte was served.

**Cause.** The receiver tried only a prefix of one copy with the rest of the other. It also aligned the peer's bytes only at its own valid frame before them, and accepted the record's loss if that frame was damaged or in another segment.

**Fix.** For a record, it also takes each run of differing 512-byte sectors from either copy, for up to 10 runs. If the frames do not align the copies, it searches the peer's bytes for one of 16 samples of its own record.
The first attempt located the record through the peer's batch header instead. That helped only the copy without the header, and restarted appliances still lost the write in 3 of 6 runs; with the samples, in 0 of 12.

**Tests.** `CombinesInterleavedDamageOfOneRecord`, `CombinesARecordWhosePrecedingFrameIsDamaged`.

**Cost.** Only for a record that both copies have damaged: 1,023 more checksums at most, and a second alignment. With the splices, a wrong candidate passes with a probability under 3,100 / 2^32, or 7.3 * 10^-7, per alignment.

## What stays open

The search over runs cannot replace the splices: adjacent damage of the two copies is one run, which neither has intact. So damage that alternates more than once in adjacent sectors
is still lost (`CombinesInterleavedDamageInAdjacentSectors`, an expected failure), as is damage in over 10 runs. A sample can also match at a wrong offset in repetitive data, or not at all; the record is then lost as before.

| Not built | Why |
|---|---|
| Each sector from either copy | Three adjacent 4 KiB sectors are 2^24 candidates, of which a wrong one passes a 32-bit checksum with a probability of 0.4%. That would turn a reported loss into wrong bytes. |
| Each 4 KiB sector from either copy, or the copy whose sector is not zero | Either would repair more cases within the bound, but not all. They were not tried. |
| The search for a batch's header | Its length is unknown until it is intact, so each candidate could copy up to 8 MiB. |
