# Gaps in the fixes of `install.sh`, revocation and `--all`

Found by an independent model tester of those fixes, before their release. The tests are in `test_command_interference.py`.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `demotion_keeps_renewed_certificate` | A demoted administrator's renewed certificate stayed valid | Only the generated certificate and earlier ones were revoked | Every recorded certificate of the holder is. |
| `install_duplicates_renamed_volume` | A rename in the inventory gave one path two names, which the splitter refuses | Volumes were matched by name only | The installed name stays, with a note, because the state file has it. |
| `install_after_upgrade_keeps_old_address` | An appliance of 0.4.0 never got its new `nbd_address` | Without a record of what was generated, only listed keys follow the inventory | That key does too. Others, such as `data_directory`, still stay. |
| `failover_all_does_not_wait_for_etcd` | `failover --all` failed during a pause of etcd that 0.4.0 waited through | An unconfirmed list was not requested again | It is, for 15 s. |

`issue_needs_writable_authority` is intended: the record of issued certificates is what makes the first fix possible. The changelog has the step.

**Cost.** A demotion also revokes a certificate of the new role that was issued by hand before `deployment generate`.
