# What a module of the splitter may access

## Problem

`group_member.cpp` had 743 lines and six responsibilities, which shared all of the class's fields. `GroupContext` was a struct of 11 public, mutable members.
`StreamWriter::get_group()` returned it, so the NBD export, the verifier and the backlog could each clear the group's fence or stop its grant pipeline.

## Decision

| Class or module | Responsibility | May change |
|---|---|---|
| `GroupMember` | Applies assignments, and owns the others | Everything |
| `StreamSet` | Owns the streams | Which streams exist; the classes below get it `const` |
| `GroupRecordStore` | Stores the record in each state file | The record, and alone its durable version |
| `GroupRestore` | A rollback or failback across its rounds | The record in memory |
| `GroupShutdown` | Drains, checkpoints and detaches | The record, through the store |
| `build_replication_report` | Streams, lag and spill of the report | Nothing |
| `WriteAdmission` | Derives refusals and delays from both versions of the record, without I/O | Its own fields |

A stream gets the admission and the send horizon as `const`, and reports its epochs through callbacks. A `StreamWriter` keeps the pipeline and the lag tracker private,
and offers its users the admission, the pacing and the offered point, all read-only. The codec is a setting of each writer.

Abstract interfaces were rejected for the reason in [the coordinator's entry](coordinator-dependencies.md): each would have one implementation.

Seeds 1 to 320 of `--scenario all` had the same event counts and trace hashes before and after.

## What remains wider than necessary

`Stream`, `StreamWriter` and `StoredBacklog` hold a mutable `GrantPipeline`, which also lets them start and stop it. `HostContext` is still passed whole.
Four classes can edit every field of the record in memory, `HostRole` among them.
