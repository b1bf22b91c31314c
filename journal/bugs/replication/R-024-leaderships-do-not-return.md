# R-24: Leaderships do not return after two brokers pause

- **Found by:** an independent test of replication
- **Symptom:** None was back after 75 s.
- **Cause:** Only a heartbeat noted a fence, and the first one after a pause unfences the broker.
- **Fix:** The periodic check notes it.
- **Second fix:** A controller failover lost the list of leaderships to return. Each broker's first heartbeat now rebuilds it
  (`FailureDetectorTest.returnsLeadershipsThatAPreviousControllerHasMoved`).
- **Test:** `FailureDetectorTest.returnsLeadershipsToABrokerThatWasFencedDuringAPause`
- **Cost:** None.
