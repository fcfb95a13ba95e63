# A batch that was damaged in both copies ended their logs

Found by a model's reading of the limits of [frame repair](../frame-repair.md).

**Symptom.** One copy had lost a batch's header, and the other a sector of its data. If the segments' parity could not restore those, the first copy did not open, and the second accepted the loss of
a record that the first still stored. With different sectors of the header lost, neither opened, and `copy declare-lost` discarded every later batch. An unopened copy also refused batches that its peer had re-encoded.

**Cause.** A peer sent only whole, intact batches, in its own encoding.

**Fix.** It sends its damaged frames too, and the receiver [combines them](../frame-repair.md#batches-that-are-damaged-in-both-copies) with its own. An unopened copy restores the source site's encoding.

**Tests.** `DamagedHalvesTest`, `DamagedRunsTest`.

**Cost.** Two optional fields of the repair messages. A reply grows by at most 8 MiB, and its receiver scans the damaged segment. Nothing changes without damage in both copies.
