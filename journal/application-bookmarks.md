# Application bookmarks, and bookmarks that stay pending

## Problem

`bookmark create` ran at the recovery site, asked the sequencer for a GSN across the link, and returned once that point was offered. A script that froze a database around it
stayed frozen for the whole backlog. During a link cut no point was fixed at all.

## Where the point is fixed

The command line asks the serving site (`point.current`, or `point.reserve` for several groups), thaws, and only then sends the grant to the recovery site.
Finding the serving site can wait a second for one that does not answer, and with two directions it takes four more requests. So a trial point is fetched before
`--pre`. It finds the site, opens the connection, and keeps an application from being frozen for a group that cannot get a point.

## Where a pending bookmark is stored

| Option | Why not |
|---|---|
| Only at the recovery site | It passes every test on one machine, where the client reaches both sites. But hooks run on a production host, which a real link cut also separates from the recovery site. |
| Only at the source site, which repeats `bookmark.create` | A deletion races with the request in flight, a small journal can trim the point first, and the loss of the source site loses a bookmark whose point has arrived. |
| As a `BookmarkRecord` with a flag | Every reader of bookmarks, and every script that reads `bookmarks`, would have to know the flag. |
| **In the recovery coordinator's state, with a queue at the source site for callers that do not reach it** | |

The recovery site alone decides. The queue only delivers, and the command log drops a copy that has arrived by both routes.

A pending bookmark never moves to a later point. "before-upgrade" at a point after the upgrade is worse than no bookmark. For the same reason, a repeated command is refused
instead of replacing the pending one.

## The thaw

| Option | Why not |
|---|---|
| Signal handlers only | SIGKILL, a second Ctrl-C or a crash leaves the file system frozen. |
| **A shell that is started first, waits for the end of a pipe, and then runs `--post`** | |

The same pipe starts the normal thaw, so there is one path, and it runs once. The shell kills an unfinished `--pre` first, which could otherwise freeze after the thaw.
Plan hooks write to a temporary file. Here that would deadlock when `/tmp` is on the frozen file system, so the output goes to a memfd, and the command logs nothing until the thaw.

## Result

With `bench/run application-bookmarks`, the median freeze beyond the hooks was 31 to 49 ms with a normal, slow or cut link, at a load average of 240 on 32 cores. The maximum of 196 ms
missed the target of 100 ms. An idle machine was not measured.

The first version froze for 124 ms while the first listed appliance was suspended, and several groups for 2 s while the source etcd was. The client now starts with the appliance that
answered last, and `point.reserve` skips the readiness probe; neither case was timed again. In the first seconds of an etcd outage, one group's point still takes 1 s.
