# R-43: A re-created topic inherits a deleted topic's configs from a stock snapshot

- **Found by:** the analysis of a surplus `min.insync.replicas` entry in a run of the controller's differential test
- **Symptom:** A swapped node applied the configs of a deleted topic, such as its `retention.ms`, to a new topic with that name.
- **Cause:** A stock node (3.9.1, 4.0.2, 4.4.0) that replays a topic's first config and its deletion together keeps the config, and writes it to
  its snapshots. Towline loads those, and configs are keyed by topic name.
- **Fix:** CreateTopics deletes the configs that the controller has for the name. Only a broker's snapshot may have them, so each node also
  drops them when it replays the TopicRecord, if every registered controller is Towline.
- **Test:** `OrphanedConfigTest`, `OrphanedConfigSwapTest`
- **Cost:** None.
- **Same kind:** A broker that is swapped after the re-creation, or beside a stock controller: [R-48](R-048-orphaned-config-survives-swap.md).
- **Open:** Beside a stock controller, or below `metadata.version` 3.7, a controller or combined node keeps them, as a stock node does. A stock controller that has
  the same config writes no record for an equal value, so dropping it could remove the new topic's `cleanup.policy=compact`. The log is the same in
  both cases. Expected to fail: `KnownMixedClusterBugsTest.topicThatAStockControllerCreatesInheritsNoConfig`.
