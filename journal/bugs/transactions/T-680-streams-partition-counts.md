# T-680: a streams group derives other partition counts than stock (open)

- **Found by:** an independent test of streams groups.
- **Symptom:** the application fails with `TopologyException: Existing topic ... has different number of partitions` after its coordinator's swap or rollback, after a change from the classic protocol, or after a source has grown. Each case showed in 2 of 2 runs, and all-stock clusters pass.
- **Cause:** three rules differ from stock's.
  - `Topologies.derivePartitionCounts` visits the subtopologies by their ids as strings, "10" before "3", and one that precedes its writer ignores that input. Stock uses the order of a hash map.
  - For a join of two rekeyed streams, `ResolvedTopology` uses only the fixed counts of that copartition group. Stock uses any in the topology.
  - For the same join it derives the counts from the sources again. Stock uses those of the existing topics.
- **Left to try:** accept an existing repartition topic's count wherever copartitioning holds, and derive the changelogs from it. Follow stock's order and rules for missing topics, and compare both on random topologies. No fix has been attempted.
- **Expected to fail:** three tests of `KnownStreamsTopologyBugsTest`, one for each rule.
