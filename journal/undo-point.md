# The undo point of a rollback

## Problem

0.2.0 waited 15 s for a point with every write, and then overwrote the volumes anyway. During a longer resync, that destroyed
writes that existed only on production. The prompt promised an undo, and only the result said otherwise.

## Options

| Option | Outcome |
|---|---|
| Save the unreplicated blocks to files, as a failback does | No command could put them back, so it is no undo. |
| Wait without limit | A stalled link would keep the clients refused, and no command cancels a rollback. |
| Wait while the hosts' backlog changes, and cancel after 30 s without a change (kept) | Clients are refused, so the backlog is finite. A rollback during a resync takes as long as the resync. |

An operator who is rolling back damage may not want its resync, so `--discard-unreplicated` keeps the old behaviour. With that
behaviour as the default, the scenario `undo_point` failed in 11 of 11 seeds.
