# A failover's timeout dropped its warnings

Found by reading.

**Symptom.** A failover has committed, but a volume is not served within 60 s. The error replaced the whole result, and a repeated
`failover` reports only the point. So the operator never saw a warning about missing writes, nor the name of the undo bookmark.

**Fix.** The error's message ends with the point, the bookmarks, the salvage images and the warnings.

**Test.** The scenario `failover_timeout`.
