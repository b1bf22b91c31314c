# T-71: a transactional Sarama producer never started again

- **Found by:** an independent test of clients.
- **Symptom:** with `Version` 2.4 and `ApiVersionsRequest=false`, each start with a used transactional id failed with COORDINATOR_LOAD_IN_PROGRESS. 0.2.0 was not affected.
- **Cause:** the fix of [T-18](T-018-delayed-first-request.md) refuses the first request of a connection without ApiVersions, and admits a repetition
  there. Sarama reconnects after that error of InitProducerId.
- **Fix:** InitProducerId 2 without ApiVersions is held for 1 s, as versions 0 and 1 were.
- **Test:** `DelayedRequestTest.initOfSaramaSucceedsWithoutApiVersions`.
- **Cost:** 1 s for each such start. A delayed copy fences its producer if its FIN is over 1 s later still.
- **Of the same kind:** [T-70](T-070-sarama-rewind.md). By its source, Sarama repeats the other four transaction requests on the same connection. Unknown
  clients still get their refusals: stock sends that error too, and a hold could commit an aborted transaction.
