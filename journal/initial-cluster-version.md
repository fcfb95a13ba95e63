# The cluster version of a new deployment

## Problem

0.7.0 is the first release that supports two cluster versions. Every node started at its release's minimum, so a new deployment would have run at version 4 until an `upgrade finalize` that
no instruction asks for. Fixes that need version 5 would have been off by default.

An empty data directory and an empty etcd do not show that a deployment is new: a site that is reinstalled during a rolling upgrade has both, and its version would finalize the other site.

## Options

| Option | Result |
|---|---|
| Finalize at the first `group create` | It needs both sites at that moment, and a reinstalled recovery site also has no groups. Not built. |
| Write the `cluster-version` file at installation | Data directories are mounted and replaced by the operator, after the installation. Not built. |
| A key in the appliances' configuration | Chosen |

`initial_cluster_version` is written only by what creates the certificate authority: `cluster up`, and the first `deployment generate`, which records it for later ones. No node of an earlier release can have a certificate
of a new authority. 0.6.0 refuses the unknown key, as it should. Configurations that are written by hand need the key, or one `upgrade finalize`.
