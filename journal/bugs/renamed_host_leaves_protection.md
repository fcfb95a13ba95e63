# A splitter under another name left protection silently

Found by an independent model tester: `renamed_host_leaves_protection` and `reload_accepts_foreign_certificate`.

**How it showed.** A splitter restarted with a new `name`, or reloaded with another host's certificate, released its volumes and
acknowledged writes without replicating them. The group stayed `sync` and `ok`, because the old name counted as stopped.

**Cause.** A host released a stream whenever the specification had none under its present name. A reload did not compare the
certificate's name with the daemon's, as a start does.

**Fix.**
- The group record in each state file names its host, and a volume with another host's record is not opened.
- State files of 0.4.0 lack the name until their first attachment. So releases and assignments also list the other hosts' active
  streams, and a host that has one of them releases and applies nothing.
- A reload keeps the old credentials if the role or the name differs.

**Tests.** `test_host_identity.py`: the renamed host, including the remedy in the message, and the reload.

**Cost.** Renaming a host takes `volume remove` and `volume add`, and so an initial copy. Before, it silently ended protection.
