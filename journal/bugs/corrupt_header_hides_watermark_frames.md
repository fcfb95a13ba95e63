# A corrupt header hid the batch that the other copy needed

**Symptom.** With different corrupt batch headers on both copies, the stream had no intact copy for 300 s, so a failover was impossible (`random` 51001394).

**Cause.** Copy A needed an empty batch that copy B stored as a watermark frame after a corrupt header. A scan skipped such frames. A could not repair that header of B, and no rebuild starts from a damaged copy.

**Fix.** A scan expands the watermark frame from the stored header of the invalid frame. The watermark frame's checksum confirms the result. A is then repaired, and rebuilds B.

**Open.** Damage of the frame's length, or of a field that the watermark frame inherits, still hides it. That is 86 of the header's 104 bytes. `double_damage` flips only the magic, so it does not reach that case.

**What a fix needs.** A watermark frame has no other source for its inherited fields, so a complete fix stores them twice, in different sectors: a new segment version. Neither of these was built:

| Option | Against |
|---|---|
| Trying each single-bit correction until the checksum matches | It passes the test, but not for a lost sector. About 800 candidates also raise the chance of accepting a wrong header from 2^-32 to 2^-22. |
| The requester sends the header of its last valid batch, and the peer expands its watermark frames from that | It needs no format change, but the damaged frame's length must be intact, and the requester must not have trimmed that batch. |

**Test.** `WatermarkFrameIsReadableUnlessAnInheritedFieldIsCorrupt`. `CorruptInheritedFieldHidesNoWatermarkFrame` is an expected failure.
