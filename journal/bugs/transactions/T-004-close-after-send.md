# T-4: received `acks=0` requests were dropped when the client closed

**Found by:** independent tests of third-party clients and of the network limits.

**How it showed:** Without any fault, `kcat -P -X acks=0` stored 11,466 of 20,000 lines, and kafka-go lost up to 45% of its records.

**Cause:** At the end of input Netty reads everything and closes the channel. The connection then dropped the frames that waited for the
pipeline limit, a throttle or a bulk event loop.

**Fix:** The channel allows half closure. After a FIN, a TLS `close_notify` or a reset, it stays open until the received `acks=0` requests
are handled. Other waiting requests are dropped, because the client may have retried them elsewhere, and `Connection.isOpen` is false at
once.

**Test:** `ClientCloseTest`, `TlsTest.handlesProducesWithoutAcknowledgmentAfterCloseNotify`.

**Cost:** A closed connection counts toward the limits until its last such request is handled.

**Of the same kind:** A request that was already on its way to a bulk event loop was dropped too. A failed `acks=0` request still closes an
open connection and drops what follows, since that is how its client learns of a new leader.
