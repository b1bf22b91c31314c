# R-202: a deposed leader served deleted records

- **Found by:** the [promise check](../../checks/promise-check-0.4.0.md#finds). Stock 4.4.0 shares it.
- **Symptom:** A leader was cut off from all nodes, but not from clients. DeleteRecords succeeded on its successor. The former leader still returned those records and its old start offset, also on a new connection.
- **Cause:** A Fetch below the end of the log needed no [leadership confirmation](../../decisions/replication/leadership-confirmation.md), because its records are committed. DeleteRecords waits for no fenced replica.
- **Fix:** A leader serves records only under a [read lease](../../decisions/replication/read-lease.md), which a successor's DeleteRecords outwaits if a replica is absent.
- **Cost:** No reads while the quorum and two followers are unreachable; [R-580](R-580-one-failure-stops-reads.md) has the rule for one, and what stays open. A partition's first Fetch in an epoch waits for one round trip. DeleteRecords can wait until 3 s after an election, or 17 s with 1,000 brokers.
- **Test:** `ReadLeaseTest`.
- **Expected to fail,** for that cost: `ReadLeaseTest.leaderServesCommittedRecordsWithoutTheQuorumAndTwoFollowers`.
