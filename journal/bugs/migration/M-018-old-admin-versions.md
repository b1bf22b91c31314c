# M-18: a 3.9.1 broker could no longer serve old admin request versions

**Found by:** an independent test of clusters with stock nodes.

**How it showed:** Under a Towline leader, it closed the connection for CreateTopics v0 and v1, and for v0 of DeleteTopics, CreateAcls and
DeleteAcls.

**Cause:** The codecs had only the versions of 4.4.0, but that broker forwards whatever it can parse.

**Fix:** These schemas describe their removed versions too, which are decoded only inside an Envelope and never advertised.

**Test:** `EnvelopeTest.servesAVersionThatOnlyAnOlderBrokerForwards`.

**Cost:** None.

**Of the same kind:** Version 0 of the three forwarded delegation token APIs.
