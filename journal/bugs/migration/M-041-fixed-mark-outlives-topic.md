# M-41: a re-created `__consumer_offsets` kept one replica

- **Found by:** an independent check of the fix of [M-19](M-019-towline-key-breaks-tool.md).
- **Symptom:** The topic was reassigned to one replica, deleted, and created again with one broker. It gained no replica when brokers joined, and no client could see or remove the mark.
- **Cause:** Both marks of a fixed replica count named the topic, and outlived it.
- **Fix:** The value of `towline.fixed.TOPIC` is the topic's id, so it never applies to a later topic. A deletion removes the name from `towline.fixed.replication.topics`.
- **Test:** `ReplicaExpansionTest.expandsARecreatedTopicWhosePredecessorWasFixedBesideAStockBroker`, `.removesADeletedTopicFromTheClusterDefault`.
- **Cost:** None. No release stored the former value `true`.
- **Limit:** A stock or 0.2.0 controller's deletion leaves the name in the cluster default, where an operator can remove it. No client can remove the other mark from the topic
  that was reassigned: that is M-19's cost, and a reassignment adds replicas.
