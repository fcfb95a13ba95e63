# A paused primary that was replaced under its name serves old data

Found by an independent model tester (`replaced_appliance_resumes_with_old_log.py`).

## Symptom

About 10% of the reads returned the content from before an acknowledged write, while the two processes took the view from each
other.

## Cause

Members are names. The old process still counted itself as reconciled, and found its name in the set.

## Fix

Each process registers a random incarnation under its name. Starting a view is conditional on that key, and a process that finds a
later one exits with status 2. A new process first asks the registered address, and exits if the name's owner answers.

## Rejected

Incarnations in each copy set would need a migration of every set. One key per name gives the same fence, because a mirror that
has the later set also has the later registration.

## Test

`test_appliance_identity.py`.

## Cost

One etcd write per start. A start at a new address can wait 1 s for the old one.
