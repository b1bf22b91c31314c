# N-20: `consumer_byte_rate` bounded no Fetch

**Found by:** an independent test of third-party clients.

**How it showed:** A consumer got 20 times its quota at once and was then throttled for minutes. One that reconnected was not limited at
all.

**Cause:** The response was charged after it was built, and only its own connection paused.

**Fix:** The quota limits the response's size allowance: to one burst, and to no records while the account is overdrawn. Sessions continue
as after any full response.

**Test:** `ClientQuotaTest.boundsEachFetchByTheQuotaAlsoOnNewConnections`.

**Cost:** None.

**Of the same kind:** A Produce request is handled before its connection pauses, so a producer that reconnects for each request exceeds
`producer_byte_rate`. Its bytes have already arrived, and holding them would reorder them with its retries, so that is unchanged.
`KnownQuotaBugsTest.throttlesAProducerThatReconnects` is expected to fail.
