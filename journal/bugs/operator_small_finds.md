# Three small faults in the operator's tools

Found by an independent model tester (`operator_small_finds.py`). The fixes cost nothing.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An API client repeated `conflict` without end | The manual did not say which site's revision a request needs | The manual and the error say it | None; only text changed |
| A changed setting had no effect after `install.sh` | It only reloads the daemon | It names each key that needs a restart | `test_installation_names_a_change_that_needs_a_restart` |
| A new authority gave a revoked holder a valid certificate | Only the new authority's list was read | The list in the holder's directory counts too, and stays | `test_new_authority_issues_no_certificate_to_a_revoked_holder` |

A revocation that no `deployment generate` had followed was only in the replaced authority's directory. `certificate revoke` now copies the list into the
holder's directory itself. It cannot find a deployment that contains neither of its arguments.
