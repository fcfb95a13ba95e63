# A tester's finds in archived points

| How it showed | Cause | Fix |
|---|---|---|
| A bookmark that was held during a fetch failed reads once the fetch's target had expired. | Expiry got the coordinator's retained points, without the fetches' targets. | It uses the one function that has both. |
| After a drill at another site, `archive import` chose the drill's history over newer production data. | The higher GSN won. | It asks for the id. |
| After an import, a new archive was encrypted with the imported key. | The file's last key is the newest. | An imported key's line is marked, and counts as the oldest. |
| A repeated import reported newer points, and did not add them. | It ignored the last GSN. | It is refused if the archive has advanced. |
| A lock left imported points erasable. | It covered only the group's own objects. | It also locks the imported groups' objects. |

The tests are in `tests/system/test_archived_history.py`.
