# M-19: A key that Towline stores breaks 3.9's `kafka-configs` (partly open)

- **Found by:** an independent test of mixed clusters
- **Symptom:** After a reassignment of `__consumer_offsets`, the tool failed for cluster defaults, also under stock.
- **Cause:** The controller stored `towline.fixed.replication.topics`, although only Towline brokers read it.
- **Fix:** Nothing is stored unless a Towline broker is registered. With both kinds of broker, the controller stores `towline.fixed.TOPIC` for an unused broker id,
  as in [R-33](../replication/R-033-expandable-topics-key.md).
- **Test:** `ReplicaExpansionTest.storesNoKeyInAClusterOfStockBrokers`, `.storesNoClusterDefaultBesideAStockBroker`, `.storesNoClusterDefaultBesideAStockBrokerAndABrokerOfAnotherBuild`.
  On real processes, the tool of 3.9.1 then changed a cluster default on a stock broker, and the topic kept its one replica.
- **Cost:** No client can remove that key, so such a topic gets more replicas only by a reassignment. If its leader and the active controller later both run 0.2.0, they add replicas.
- **Second fix:** At a stock broker's registration, the controller moves the existing topics from the cluster default to that key. That includes a topic which an operator has listed.
  Test: `ReplicaExpansionTest.removesTheClusterDefaultWhenAStockBrokerJoins`.
- **Open:** The cluster default stays under a stock controller, and for a listed topic that does not exist. `towline.retention.paused` stays too, since the operator ends the pause by deleting it.
  Expected to fail: `ReplicaExpansionTest.removesTheRetentionPauseFromTheClusterDefaultWhenAStockBrokerJoins`.
