# Repeated failovers held bookmarks without a limit

Found by reading.

**Symptom.** Each `failover --at` added a pin to one value in etcd, however many were held.

**Cause.** A failover must work in a disaster, so none checked the limit of automatic bookmarks.

**Fix.** One that replaces served volumes checks it. Its refusal leaves them served. Ending the oldest hold instead could discard the only copy of failed-over writes.

**Test.** The scenario `count_limits`.
