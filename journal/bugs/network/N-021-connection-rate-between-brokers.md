# N-21: `max.connection.creation.rate` closed inter-broker connections

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** While clients exceeded the rate, none of 10 connections to the inter-broker listener was served.

**Cause:** Every listener used the broker-wide rate.

**Fix:** A separate inter-broker listener is exempt, as it is from `max.connections`.

**Test:** `QuotaEnforcementTest.servesTheInterBrokerListenerBeyondTheConnectionRate`.

**Cost:** None.

**Of the same kind:** An `ip` quota still applies to every listener, since only that address can use it up.
