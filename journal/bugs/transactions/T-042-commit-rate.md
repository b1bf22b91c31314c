# T-42: a consumer gets 20 commits a second with 50 brokers

- **Found by:** an independent test of clients. The pacing of [T-16](T-016-lagging-coordinator.md)'s queries caused it.
- **Symptom:** at 100 asynchronous commits a second, a Java 3.9.1 consumer's commits timed out, and librdkafka lost its partition.
- **Cause:** a connection's commits are handled one at a time, and each waited up to 50 ms for its own query of the quorum.
- **Fix:** a successful check also covers the requests that had arrived on that connection before it began.
- **Test:** `MetadataLagTest.sharesASuccessfulCheckOnlyWithTheRequestsThatHadArrived`. In the original case, no commit failed or took over 400 ms.
- **Cost:** none. A client that awaits each commit still waits up to 50 ms for it.
