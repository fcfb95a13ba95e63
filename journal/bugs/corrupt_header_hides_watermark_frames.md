# A corrupt header hid the batch that the other copy needed

**Symptom.** With different corrupt batch headers on both copies, the stream had no intact copy for 300 s, so a failover was impossible (`random` 51001394).

**Cause.** Copy A needed an empty batch that copy B stored as a watermark frame after a corrupt header. A scan skipped such frames. A could not repair that header of B, and no rebuild starts from a damaged copy.

**Fix.** A scan expands the watermark frame from the stored header of the invalid frame. The watermark frame's checksum confirms the result. A is then repaired, and rebuilds B.

**Second fix.** Damage of the frame's length, or of a field that the watermark frame inherits, still hid it. That is 86 of the header's 104 bytes. Each copy now restores its own header from the [segment's parity](../segment-parity.md).

**Tests.** `WatermarkFrameIsReadableUnlessAnInheritedFieldIsCorrupt` and `CorruptInheritedFieldHidesNoWatermarkFrame`.
