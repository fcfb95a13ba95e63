# A move of the sequencer left a gap while a host was stopped

**Found by** a model, by reading, when a move began to continue the term.

**Symptom.** After a drain or a clean restart of the sequencer's appliance, `point list` had a short gap with the reason `splitter stop`.

**Cause.** The coordinator covers for a stopped host, and a stream's range grows only by a watermark with the same first GSN. The successor did not know that GSN, and began another range.

**Fix.** The attachment record stores each range when it begins, and a coordinator extends the last stored range if it has the same term and term identifier. That is sound because the term's grants are ordered in time,
and an attachment replaces the record. Reading the first GSN from the stream's summary was rejected, because it needs the link.

**Test.** The fault `move_sequencer` of the scenario `gap_causes`. It failed 7 of 16 seeds before.

**Cost.** One more write to etcd per stopped host and term.
