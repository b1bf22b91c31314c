# Independent check of the balancer

The balancer and its commands at 72d786c2 ran on real processes, with Towline, 0.3.0 and stock 4.4.0 nodes.
The cases came from reading the planner, the executor and the commands against their documented rules.

## Finds

| Bug | Trigger | Runs | Without the trigger | State |
|---|---|---|---|---|
| [R-150](../bugs/replication/R-150-balancer-moves-kafkajs-leader-on-stock.md) | A broker joins stock brokers that serve kafkajs | 3 of 3 lost a record | No loss | Fixed; not rerun |
| [R-151](../bugs/replication/R-151-exempt-followers-stay.md) | A broker joins Towline brokers that serve kafkajs | 1 | Brokers that were not exempt gave it its share | Fixed; 3 runs gave it 18 of 72 replicas, and lost no record |
| [R-152](../bugs/replication/R-152-factor-decrease-vacates-rack.md) | A factor decrease while a broker is stopped | 1 | Passes | Fixed, and rerun |
| [R-153](../bugs/replication/R-153-cancelled-factor-change-resumes.md) | A factor above the remaining brokers is cancelled | 1 | Passes | Fixed, and rerun |
| [R-154](../bugs/replication/R-154-cancel-reverts-operators-reassignment.md) | An operator chooses a move's target | 1 | Passes | Fixed, and rerun |

Stock and 0.3.0 have no balancer, and share none of these.

## Other runs

- librdkafka ran an idempotent producer, transactions and a group during a join, a cancelled drain, a drain, a factor change of `__consumer_offsets`, two controller kills and a broker's loss.
  With Towline brokers, before and after the leader handover was added, no record was lost, duplicated or partly committed.
- With two stock brokers among five, one of three such runs stored 2 of 85,040 idempotent records twice. That fits [T-57](../bugs/transactions/T-057-librdkafka-sequence-gap.md) with a stock leader,
  but the run kept no client log. Six drains without kills stored none of 175,764 twice.
  A later control had the balancer off, eight producers, and four rounds of a reassignment, a kill and a preferred election. **An all-stock cluster stored 2 of 1,082,000 records twice**, and its client log has the sequence of T-57:
  NOT_LEADER_OR_FOLLOWER, a sequence error for the next batch, and a new epoch with 12 partitions in flight. With two stock brokers among four, one run stored 2 of 1,130,900 twice, and another none of 746,700.
  Only the second logged its sequence errors: all three came from a stock broker. No record was lost.
- A controller that was rolled back to stock during a drain, and returned, lost no record. Stock 3.9.1's tools described the configs under both controllers.
- After an upgrade from 0.3.0 nothing moved until `towline balance enable`, and 0.3.0 ran again afterwards.
- Without `ALTER`, each of five commands was refused, and reports still worked. Unknown brokers and invalid factors were refused, except that `undrain` accepts any id.

Not tried: filling disks, moves between directories, an absent zone, and a rollback during a leader handover.

## Changed tests

| Test | Verdict |
|---|---|
| `QuorumHistoryTest` | As strict: exact values, for the new definition of an outage |
| `ClusterStatusTest`, `StatusTextTest`, `TemporaryLayoutTest`, `SafeToStopTest` | No assertion was removed |
| `ControllerDifferentialTest` | It ignores only two kinds of key that stock never writes, and still compares the assignments |
| `ControllerFixture`, `SimulatedCluster` | Their assertions are unchanged, but they run with the balancer off, unlike a new cluster. In the simulator, only the balancer's scenario has it on |
