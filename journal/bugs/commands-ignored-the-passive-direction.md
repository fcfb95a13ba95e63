# Commands ignored the passive direction

A tester found these on real processes. After a switchover a group's history is in two journals, but most commands looked at one.

| Symptom | Cause | Fix |
|---|---|---|
| After `failover`, `group update`, `group lock` and `switchover`, the old settings returned with the lost site, and history was trimmed. | The standby copied the settings of the active direction, whose specification had been at the lost site. | Settings have a revision, and each direction adopts the higher one in either role. A lock that the higher one lacks wins. |
| A lock did not reach the passive history while a standby host was stopped during `volume add`. | Settings and volumes were copied in one transaction, which needs the hosts. | They are separate steps. `group lock` warns if the other direction has not confirmed. |
| `group update` deleted passive history without a question. | Its plan measured one journal. | It asks the other coordinator. Without an answer, every lowered limit needs confirmation. |
| `group delete` and `standby remove` deleted a passive image that had a client. | Only the active direction listed clients. | The standby's deletion needs `--force` then. |
| A rollback to a passive point overwrote a volume that had been removed and added again. | Volumes matched by name. | They match by name and `origin_stream_id`. |
| `archive scrub` and the health were ok with a damaged passive archive, or without passive copies. | Both read one direction. | The scrub runs in both, and the pair exchange carries `history_reasons`. |
| A pending bookmark's name resolved to an older passive bookmark. | Any error led to a search of the other direction. | A pending or failed bookmark ends the search. |

Sending the settings in the activation was rejected: it would add a second path beside the standby's copy, and cover only the first row.

Tests: `test_passive_direction.py`.
