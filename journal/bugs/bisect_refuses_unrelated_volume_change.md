# `bisect` ended without a result in two more cases

Found by an independent model tester. Neither gave a wrong answer. The tests are in `test_command_interference.py`.

| Find | Trigger and cause | Fix |
|---|---|---|
| `bisect_refuses_unrelated_volume_change` | A volume that the check never reads was removed between the ends, and the check takes its URIs from the environment. A failure at a point without that volume could mean either thing. | The check runs once more at a good point, without that volume's URI. If it passes, it does not need the volume. |
| `bisect_fails_on_dropped_boundary` | Thinning dropped a boundary point after its check, and the confirmation opened it again. | The search returns to the previous checked point on that side. |

**Cost.** At most one more check.
