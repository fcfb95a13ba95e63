# Open: `bisect` ends without a result in two more cases

Found by an independent model tester. Neither gives a wrong answer, and no fix was attempted. The tests in `test_command_interference.py` are expected to fail.

| Find | Trigger | Cause |
|---|---|---|
| `bisect_refuses_unrelated_volume_change` (new since 0.4.0) | A volume that the check never reads was added or removed between the ends, and the check takes its URIs from the environment | `run_check` cannot tell which volumes such a check needs, even after it has passed without that one. The error names a workaround. |
| `bisect_fails_on_dropped_boundary` | Thinning drops a boundary point after its check | `confirm_verdict` opens it again. |
