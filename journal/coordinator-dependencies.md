# What a coordinator module may access

## Problem

Every function of `src/coordinator` took `GroupContext&`, a struct of 17 public, mutable members. A signature did not tell whether the function could commit, read the source
site's report, or change the archive's progress. Its header included those of archiving, pairing and retention, so each of them was a dependency of every module.

## Measurement

A script computed the members that each of 414 functions and classes uses, including through its callees. Most sets were nested: the store; that and the copies; those and the source
report; those and the archive. The paired direction, the activity tracker, the size estimator and the time of disk exhaustion did not fit that order, and have few users.

## Options

| Option | Assessment |
|---|---|
| One parameter per member | Whatever resolves a point needs eight. |
| An abstract interface per module | About 70 interfaces with one implementation each. Tests need no mocks here, because the simulation runs the real coordinator. |
| Structs of references, converted at each call | A coroutine would keep a reference to a temporary. `const` would no longer prevent a commit. |
| **Four nested types that own their members, and separate parameters for the rest** | Narrowing is a conversion to a base class, so it has neither problem. |

| Parameter | Functions and classes |
|---|---|
| Only single components, such as `GroupStore` | 64 |
| `StoredGroup` | 50 |
| `JournaledGroup` | 144 |
| `ReplicatedGroup` | 94 |
| `RestorableGroup` | 62 |

The source report and the archive's progress are `const` in these types, so the compiler checks who writes them. Behaviour is unchanged.

## What remains wider than necessary

A function that needs the store and the source report also gets the copies. `ApplianceContext` is still passed whole, and any holder of a mutable `GroupStore` can edit every field of
`CoordinatorState`.

## The same for the copies

`CopyContext` gave every module of `src/recovery` 12 public members. Three nested types replace it: `RecordedStream`, `LocalCopy` and `HostedCopy`. The two markers and the revision of the
replaced copy set are separate parameters, and the retention is `const` except for its two writers. 320 seeds of `--scenario all` had the same trace hashes before and after.

`CopyResources` is still passed whole, so a module that needs one scheduler can also edit the disk's state.
