# Which key encrypts, and what replaces a lost list of keys

**Problem.** Four bugs had one kind of cause: an operation dropped a key, or used one that the operator had not been told to copy.

**Rule.** No operation drops a key, and a key encrypts only after an archive has committed it.

## A rotation

It distributes the key with the prefix `imported `, which 0.6.0 already treats as the oldest. After the commit it appends the key without the prefix.

- Overwriting the prefix in place would keep one line per key, but a torn write could lose a committed key.
- Removing the key after a refusal needs the appliance that has just failed.
- 0.6.0 ignores the second append, so its next archive would use the replaced key. The command therefore needs cluster version 5.

## A lost list

The first design stored every key of the file. That leaks: archive A is rotated from a leaked K1 to K2, archive B still uses K1, and B's rebuilt list would have K2 encrypted with K1.
So the list gets only the keys that authenticate a definition or a manifest. The commits of one key are consecutive, so a bisection of each log finds them.

The order is that of the key file. The order of the commits was rejected, because whoever has K1 and the bucket can forge it, and would then receive K2.
A site that is installed again has K1 as its newest key, so an import of a later key of the same archive makes that the newest.

The first design also gave writers the file's keys. A writer that loaded them between a distribution and its commit would then take the new list for a lost one, and undo the rotation.
Only readers get them.

The first version noticed a shortened list only by the group's definitions. The scenario `key_rotation` failed in 2 of 100 seeds, in which only a manifest had the lost key.
The coordinator now also reads the manifests, when it starts and each minute while a stream reports a problem.

## The other direction after an import

Sending the keys in the import would delay or fail it while the other site is lost, which is its usual case. `standby add` sends them when the other direction refuses the group.

**Cost.** One more line per rotation in each key file. If the file has a key outside the stored list, a coordinator's start lists one page of each of the group's logs, and reads at least two commits of each.
A reader with a wrong key lists every group's definitions before it fails. An import takes one request per key and appliance.
