# N-10: `max.connections.per.ip=0` locked out every node

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** After that cluster default, all nodes closed every new connection, also after a restart, so no tool could revert it.

**Cause:** Stock's check that 0 needs overrides was missing, and dynamic limits applied to the connections between controllers.

**Fix:** Brokers and controllers refuse limits that admit no address, and a node ignores stored ones. On controller listeners, loopback and
the controllers' hosts stay admitted within the file's limits.

**Test:** `ConnectionLimitsTest`, `BrokerConfigChecksTest`, `DirectConfigChangeTest.refusesLimitsThatAdmitNoAddress`.

**Cost:** A dynamic limit no longer restricts clients on a controller's host from controller listeners.

**Of the same kind:** `max.connections=0`, a limit of 1, and 0 with an override for an unrelated host locked the quorum out too. They are
valid, and can still exclude brokers and clients, but can now be reverted.
