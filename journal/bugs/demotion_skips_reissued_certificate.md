# A demoted administrator kept a certificate that was issued by hand

Found by an independent model tester: `demotion_skips_reissued_certificate`.

**How it showed.** After a holder moved from `admins` to `viewers`, `deployment generate` revoked nothing if the generated certificate was already revoked, or
its directory had been handed over.

**Cause.** Only the generated files were compared with the inventory, and not the authority's record in `issued/`.

**Fix.** Every valid certificate in either place is compared, and revoked by itself if it allows more than the inventory does. `certificate revoke` takes the last
certificate of a file, so the record that the warning names revokes them all.

**Tests.** `test_renewed_certificate_of_a_demoted_admin_is_revoked` and `test_remedy_for_a_removed_holder_revokes_its_renewal_too`.

**Cost.** A certificate that was issued by hand to someone outside the inventory gets a warning from each `deployment generate`.

## Found in the fix

| Find | Cause | Fix |
|---|---|---|
| `generation_revokes_splitter_on_attacher_machine` | A hand-issued splitter with a client's name counted as that client. | A daemon and a client are never one holder. `test_generation_keeps_a_splitter_that_has_a_clients_name` |
| `demotion_keeps_certificate_of_old_authority` | Only the old authority's key can revoke its certificates, and `generate` does not have it. | The output no longer claims that. Ending the replacement invalidates them, and the manual says so. |
| `remedy_revokes_new_certificate_of_repurposed_machine` | The warning named a generated file, which the same run then overwrote. | The certificate is recorded first, and the warning names the record. `test_remedy_for_a_repurposed_machine_revokes_its_unrecorded_splitter` |
