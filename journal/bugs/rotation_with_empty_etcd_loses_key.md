# A key rotation with an empty etcd lost the new key

**Symptom.** After `archive rotate-key`, every write to the archive failed permanently with "has been rotated", and no appliance had the new key (`archive` 1).
The earlier points stayed readable.

**Cause.** The command sends the key to every appliance that etcd lists, and then stores it in the archive. The recovery etcd had just become empty, so it listed
none, and the distribution succeeded without a call.

**Fix.** The distribution fails unless etcd lists the appliance that runs the command. `archive import` uses the same function.
Another appliance that has not registered yet misses the key, and the status names the file to copy.

**Test.** The scenario `empty_etcd_rotation`.
