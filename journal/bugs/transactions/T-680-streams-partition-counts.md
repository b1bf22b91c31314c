# T-680: a streams group derives other partition counts than stock

- **Found by:** an independent test of streams groups.
- **Symptom:** the application fails with `TopologyException: Existing topic ... has different number of partitions` after its coordinator's swap or rollback, after a change from the classic protocol, or after a source has grown. Each case showed in 2 of 2 runs, and all-stock clusters pass.
- **Cause:** three rules differ from stock's.
  - `Topologies.derivePartitionCounts` visits the subtopologies by their ids as strings, "10" before "3", and one that precedes its writer ignores that input. Stock uses the order of a hash map.
  - For a join of two rekeyed streams, `ResolvedTopology` uses only the fixed counts of that copartition group. Stock uses any in the topology.
  - For the same join it derives the counts from the sources again. Stock uses those of the existing topics.
- **Fix:** the count of an existing repartition topic stands if the application fixes no other and its copartition group agrees, and the changelogs follow from it. Missing topics get the counts of stock 4.4.0,
  in its hash map's order and with its use of an unrelated fixed count, so that a rollback accepts them.
- **Rejected:** stock's rules alone. They would stop the applications whose topics 0.4.0 created, and stock's development branch has already changed the second rule.
- **Cost:** Towline runs some applications that stock refuses, such as one whose source has grown in front of a plain regrouping. A stock coordinator stops those after a rollback, as it would have at the growth.
  A repartition topic that is deleted alone returns with stock's count. If 0.4.0 had derived another, its changelog is then refused until the topic is created by hand with that count.
- **Test:** `StreamsTopologyTest` has each rule. `StockPartitionCountsTest` runs stock's derivation beside Towline's on 1,000 random topologies, with no, some and all internal topics and with a grown source,
  and runs 1,000 more on arbitrary copartitioned counts. The four original cases pass (one run each).
