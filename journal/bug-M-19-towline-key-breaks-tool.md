# M-19: A key that Towline stores breaks 3.9's `kafka-configs`

- **Found by:** an independent test of mixed clusters
- **Symptom:** After a reassignment of `__consumer_offsets`, the tool failed for cluster defaults, also under stock.
- **Cause:** The controller stored `towline.fixed.replication.topics`, although only Towline brokers read it.
- **Fix:** It is stored only if a Towline broker is registered.
- **Test:** `ReplicaExpansionTest.storesNoKeyInAClusterOfStockBrokers`
- **Cost:** None.
- **Same kind:** With both kinds of broker the key is still stored, and that tool must then repeat it on a stock broker.
  No fix has been tried: 0.2.0 reads the key there. Expected to fail: `ReplicaExpansionTest.storesNoClusterDefaultBesideAStockBroker`.
