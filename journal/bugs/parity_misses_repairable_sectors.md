# The parity missed three cases that it can repair

**Found by** a model tester, who overwrote sectors of a stream's only copy. None returned wrong bytes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A sector was lost for good if its segment was trimmed before anything read it. | A layer adopts a segment without reading it, and its damage did not name the segment. | It does now. | `OnlyCopyRepairsATrimmedSegment` |
| With a damaged summary and a damaged data sector, a restart lost that sector. | Restoring the summary zeroed the parity's descriptor, so the start computed a parity from the damaged frames. | The descriptor is kept. | `RestoredSummaryKeepsTheParity` |
| The first read of a repairable sector returned `EIO`, and a read 1 s later worked. | An export did not retry a checksum mismatch. | It retries for up to 5 s. | `FirstReadOfACorruptBlockWaitsForItsRepair` |

**Cost.** A read of corrupt data whose repair waits for another appliance fails after 5 s instead of at once.
