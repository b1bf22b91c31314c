# N-3: a replaced SCRAM password logged in on a restarted controller

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** A controller that started before its peers accepted the password in its snapshot. The session kept its rights after the
controller had caught up.

**Cause:** `ClusterSecurity` applied credentials during replay.

**Fix:** Credentials apply only once the node has caught up. Until then a SCRAM handshake closes the connection, because stock's answer,
SASL_AUTHENTICATION_FAILED, would be fatal to a client with the right password.

**Test:** `ClusterSecurityTest.usesNoCredentialBeforeItHasCaughtUp`, `LoadingSecurityTest`.

**Cost:** SCRAM users cannot reach a restarted controller while the quorum has no leader. SCRAM between voters, which was never supported,
no longer works by way of a snapshot.

**Of the same kind:** Deleted users and expired delegation tokens.
