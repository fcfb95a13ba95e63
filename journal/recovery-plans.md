# Recovery plans

| Question | Chosen | Rejected, and why |
|---|---|---|
| Stopping production | A `stop` command that a test never runs | Only `before`: a weekly test would then stop production unless every script checked a variable. |
| Progress | The report so far, in a file beside the plan | etcd: the commands run on the operator's machine, and either site may be gone. |
| An interrupted failover | Its operation id is saved first | Repeating it plainly: with `--at`, that discards the writes since. |
| An interrupted switchover | The plan names the target site | Saving the first production site in the progress file: a tester found that `--restart` then switched finished tiers back. |
| A command's output | A temporary file | A pipe: a server that the command starts would block the plan, or get SIGPIPE. |
| The images of a killed test | They expire after the sum of the plan's timeouts, on the coordinator's elapsed time | A lease that the test renews: a suspended or cut-off test would lose its images during a check. A wall-clock deadline: a clock step would close images early. |
