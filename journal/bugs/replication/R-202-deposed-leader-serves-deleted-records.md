# R-202: a deposed leader serves deleted records (open)

- **Found by:** the [promise check](../../checks/promise-check-0.4.0.md#finds). Stock 4.4.0 shares it.
- **Symptom:** A leader is cut off from all nodes, but not from clients. DeleteRecords succeeds on its successor. The former leader still returns those records and its old start offset, also on a new connection, until it learns of the successor.
- **Cause:** A Fetch below the end of the log needs no [leadership confirmation](../../decisions/replication/leadership-confirmation.md), because its records are committed. DeleteRecords waits for no fenced replica.
- **Why no fix keeps the present behavior:** The former leader gets no message, so it cannot tell this case from an outage of its followers and the quorum, in which its records are current. One side must therefore wait. No option was built.

  | Option | Cost |
  |---|---|
  | DeleteRecords waits for fenced replicas | No deletion succeeds while one replica is down. Kafka Streams deletes from its repartition topics continuously |
  | Confirm every Fetch | A round trip for each delivery, twice the followers' requests, and no reads of committed records in that outage |
  | Refuse every Fetch while the periodic confirmation fails | No reads in that outage either. It would only shorten the exposure to about 3 s, because a failover and a deletion can end sooner |

- **Workaround:** Stop the former leader.
- **Expected to fail:** `known-bugs/mixed/run deposed-leader-serves-deleted-records`.
