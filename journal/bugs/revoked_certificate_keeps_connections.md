# A revoked certificate kept its connections and dashboard sessions

Found by an independent model tester.

## Symptom

After the reload, open API, NBD and node connections kept working, and sessions for up to 12 h.

## Cause

A peer was verified only in its handshake, and a session stored only a name and a role.

## Fix

A reload verifies the peer of every open TLS stream again, and shuts down those that are no longer trusted. A link or session
stores the certificate that created it, which each request verifies.

## Test

`test_reload_ends_the_connections_and_sessions_of_a_revoked_certificate`.

## Cost

One verification per open connection at a reload, and one per request of a session.
