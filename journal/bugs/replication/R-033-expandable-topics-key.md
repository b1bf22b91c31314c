# R-33: The list of expandable topics is an ordinary cluster default

- **Found by:** an independent test of the fix of [R-13](R-013-topics-keep-one-replica.md)
- **Symptom:** 3.9's `kafka-configs` failed on the unknown `towline.expandable.topic.ids` after a rollback, and a non-incremental
  AlterConfigs deleted it.
- **Cause:** Clients read and replace the cluster defaults. Without any list, an operator's single replica would be expanded too.
- **Fix:** Each topic is a key `towline.expandable.TOPIC_ID` of one of the 256 highest broker ids. Stock keeps the configs of any id, and no
  request reaches those of an unregistered one. A new active controller moves the former list there.
- **Test:** `ReplicaExpansionTest.listsAnyNumberOfTopicsOutsideTheClusterDefaults`, `.movesTheListOfAnEarlierBuildOutOfTheClusterDefaults`
- **Cost:** One more record for the creation and for the deletion of such a topic. A stock controller's deletion leaves the key behind.
- **Same kind:** [`towline.fixed.replication.topics`](../migration/M-019-towline-key-breaks-tool.md) stays a cluster default unless stock brokers are registered, because 0.2.0 reads it.
