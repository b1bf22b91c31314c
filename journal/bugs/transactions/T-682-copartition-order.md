# T-682: an equal topology is refused for the order of its copartition indexes

- **Found by:** an independent test of public reports (KAFKA-21302).
- **Symptom:** a joining member gets the fatal INVALID_REQUEST, "Topology updates are not supported yet", as on stock 4.4.0. It was shown with single heartbeats.
- **Cause:** `Topologies.normalize` sorts neither the copartition groups nor their indexes.
- **Fix:** it sorts both.
- **Test:** `StreamsTopologyTest.acceptsCopartitionIndexesInAnotherOrder`.
