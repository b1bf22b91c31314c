# N-24: a slow consumer never finished its login

**Found by:** an independent test of third-party clients.

**How it showed:** A Java consumer with `assign()` and 4 s of work per batch never read from a new leader on SASL_SSL.

**Cause:** An inbound connection had 10 s for its whole login, but that client advances it only inside `poll`.

**Fix:** The limit applies to each pause, and is `connections.max.idle.ms` unless the file sets `socket.connection.setup.timeout.ms`.

**Test:** `SaslTest.admitsAClientThatPausesLongerThanTheOutboundSetupTimeout`.

**Cost:** By default, a silent unauthenticated connection stays for 10 minutes, as on stock.

**Of the same kind:** The TLS handshake had the same limit.
