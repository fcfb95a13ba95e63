# The simulation used random archive keys

**Symptom.** The two runs of `archived_restores` 81018048 differed. Of 40 single runs, 5 had a second trace hash.

**Cause.** `archive rotate-key` takes its key from OpenSSL. Every block reference has the key's identifier, and the index blocks are compressed, so the sizes of objects
varied by a few bytes. The `-vv` logs of two runs showed it: they differed in the identifiers, and then in the archive's `bytes`.

**Fix.** The simulation links its own `RAND_priv_bytes`, which the seed determines. Nonces stay random, because they affect no size. A group's archived definition has maps and is
compressed too, so it is now serialized deterministically; no run showed that case.

**Test.** Twelve runs of that seed have equal logs. So have two runs each of 40 seeds of `archive`, 40 of `archived_restores` and 200 of `all`, in separate processes.
