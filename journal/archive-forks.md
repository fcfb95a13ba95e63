# One history per directory of the archive

## The problem

Testers showed four results of one mistake: a site wrote to `groups/ID` because its specification named that directory. A restored deployment
[spliced two histories](bugs/restored_site_splices_archived_histories.md), a drill [took the directory over](bugs/drill_takes_over_archive.md), and a restored site
[overwrote the definition](bugs/restored_site_overwrites_archived_definition.md) and [stopped the expiry](bugs/restored_site_stops_archive_expiry.md).
A backup has every identifier and credential of the original, so no lease or owner record can tell them apart. Only the logs differ.

## The proof

| Option | Result |
|---|---|
| Equal positions (0.6.0) | A restored host repeats its epoch. |
| A hash chain in each summary | Exact, but it changes what all copies compute, and existing archives have none. |
| Replay the journal's summary up to the archived position | The first design. It reads the whole log at each change of the primary, so it was not built. |
| Compare the last labelled batch | Chosen. Its GSN, its time in microseconds and its term's random identifier are in every existing manifest, and it costs one read. |

Once that batch is trimmed, a range with the same term identifier is the evidence. Without one, nothing can be proven: a long outage of the store looks like a restore.
That log restarts in place, with a full base, if no other site writes. So does one that has lost every copy. A fork there would copy all other streams of the group again, and end their expiry.

## What a site does without a proof

| Option | Result |
|---|---|
| Record the lost history, and restart in place (0.6.0) | A drill changes production's directory. A log cannot restart below a later generation. |
| Refuse, and ask for another URL | A restored site would archive nothing until an operator acts, and a locked group cannot change its URL. |
| Fork at once | A backup that is only inspected would hide the parent's newer points from `latest`. |
| Fork at the first new point | Chosen. |
| Fork with a new group identifier, as an import does | Stream identifiers in layouts, cuts and bookmarks would all need a conversion. A directory identifier changes only paths. |

The fork archives the whole journal, and needs no object of its parent, which a live production site goes on expiring. The costs are a full base, a second upload of the journal's log, and a parent that never expires.

## Which directory a name selects

A drill and a restore differ only in whether the parent is written afterwards. The fork records the parent's definition number 10 s before it forks. A live site commits one every 4 s, so
production has outrun that record before the fork has a point, and `latest` never changes. One definition is tolerated, since a deposed coordinator can commit one late. Wall times were rejected, because a restored machine's clock can be wrong.

Each fork records all earlier directories, not only its parent. Otherwise a restore during a drill, or a drill of a backup from before a restore, would leave two candidates.

The first version kept the directory that the backup named. The second restore of one backup then missed the first one's points, and `site recover` missed their epoch. So the directories of a group share a prefix, and a site adopts the current one before it forks.

## When the objects cannot decide

A tester started a drill of a stopped deployment before production. The drill continued the directory, production forked, and the name stayed with the drill after that had ended.
The objects are the same as when production is lost during a drill that continues: the parent has definitions after the fork, and the fork has later ones.

| Option | Result |
|---|---|
| Select the directory that was written last | A disaster during a drill would export the drill. |
| Refuse whenever a fork's parent was written afterwards | Every drill would stop production's exports until its directory is deleted. |
| Compare the numbers of definitions since the fork | Production would stay ambiguous after a stop for as long as the drill had run. |
| Record the other directories' numbers in every definition | It needs no clock, but adds a stored field, and depends on each writer's listing. |
| Refuse if an ignored directory was written 20 s after the selected ones, by the store's clock | Chosen. One clock gives both times, and they only cause a refusal. It also covers causes that nobody has found, since a running production site is always written last. |

A copy of the archive has other times. So a parent that ended before its fork is exempt, and the archive of an ordinary restore opens from a copy.
While both sites run, nothing in the objects distinguishes them. Each site therefore applies the readers' selection, and the one that it omits has the health `warning`.

An unverifiable log used to adopt the current directory too, and [restarted in a drill's](bugs/production_adopts_ended_drill.md). It now adopts nothing. Restarting in its own directory was rejected
for a group with a fork: a drill would then write to the idle parent of a restored production site, and take the name. Such a group forks again.

## Limits

- A production site that diverges after a drill which looked like a restore takes that drill for its parent. So does one whose directory was deleted after such a drill.
- A drill that runs while production archives nothing is a restore by all evidence. It is `latest`, with a warning, until production resumes.
- An [exact clone](bugs/early_drill_keeps_archived_name.md) whose logs continue the archived ones writes to the directory. The name exports it until production has forked, and is refused from then on.
- A site that reuses numbers and is lost before its fork leaves the same objects as one that was never restored, so no reader can refuse those numbers. Only a term identifier in each point's name would show it.
  Refusing `site recover` without a readable archive would make a disaster recovery depend on the store, and would not cover a restore without that command.
- A drill that switches over continues production's idle direction. Readers recognize that by the fork of the first direction.

The simulation's scenario `restored_deployment` runs backups of every machine while production is stopped, with outages of the store, and compares every archived bookmark. It has one set of nodes, so only the system tests run a drill beside production.

## Archives that 0.6.0 has spliced

Their objects do not show the splice. The first appended batch has the next position, a higher term and a watermark of a new range, which is exactly what an ordinary change of the term looks like.
The skipped batches leave no hole, because a stream has only some of its group's indexes, and need not have a record in each term. A manifest has no checksum of the image.
Only a comparison with the journal's data could show it, and the journal may have trimmed the points. The manual tells the operator to use another URL after such a restore.
