# Independent test of the relay tree, idle polls and zone failures

A test that was independent of the implementation read the code and ran 72d786c2 as separate processes, with `towline.metadata.delivery=tree` and proxies between the nodes.
The machine was heavily overloaded. No run had TLS, more than six real brokers, or relays for each rack.

## Finds

| Bug | Evidence |
|---|---|
| [Q-150](../bugs/replication/Q-150-long-poll-hides-lost-leader.md) | Four real brokers and 996 fenced registrations: 15.9 and 15.6 s. Without those registrations 2.4 s, and with the fix 2.4 s |
| [Q-151](../bugs/quorum/Q-151-relay-misses-next-leader.md) | The log of one real relay, and then the simulator |

A broker that reached its relay but not the leader stayed registered for 38 s. It acknowledged records for the first 30 s, but answered no admin request and issued no producer id.
That is a delay within the guarantees, and [the design](../../docs/design/relay-tree.md#heartbeats-and-isr-changes) now states it.

## Runs without a find

| Run | Result |
|---|---|
| A relay, a follower and the leader were each paused, isolated, cut off from the voters, delayed and killed | No other broker was suspected or fenced. Brokers saw a change up to 322 ms apart, and 106 ms apart without a fault, so the bound of 200 ms was neither shown nor refuted |
| The intervals of 1,000 brokers: a write after 13 s without traffic, a new topic, a leader move, a paused follower, a killed leader | No delay from a long poll, and no ISR shrank with `replica.lag.time.max.ms=10000` |
| History check, 3 combined nodes and 3 brokers, 8 faults | Passed |
| History check, 6 brokers in 3 racks with a dynamic quorum, 10 faults of a whole rack | One rule failed, because the workload's producer had created the re-created topic with one partition |
| History check of a rolling upgrade from 0.3.0, leader changes, a kill, a pause and a rolling rollback to stock 4.4.0 | No acknowledged record or change was lost, and the metadata logs agreed. See below |

In the last run, nine rules failed. Each recorded example that was examined came after all controllers and three of four brokers ran stock.
One was traced in the segments: a stock leader compacted an abort marker while a follower was down for longer than `delete.retention.ms`, so that follower served aborted records. It explains three rules.
The others concerned listings, a re-created topic's offset, duplicates under a stock leader in a topic with DeleteRecords, and reassignments that the stock controller did not end.
A later control ran the same workload on a cluster that had only ever run stock 4.4.0, through a rolling restart. Four of those six rules failed there too:

| Rule | After the rollback | All stock |
|---|---|---|
| A listing has every group | 1 of 359 | 9 of 1,135 |
| A listing has every transaction | 2 of 349 | 26 of 1,130 |
| A re-created topic has no offset | 2 of 78 | 5 of 122 |
| A record has one offset, in the topic with DeleteRecords | 10 of 17,777 | 26 of 14,634 |
| A reassignment ends on its target, and all reassignments end (two rules) | 4 of 22 | 0 of 15 |

The three recorded examples of the last row got all of their last three targets after every controller was stock, during broker restarts. Stock can leave a reassignment open after a new target, which a Towline controller
completes when it becomes active. That is the likely cause, but the run's metadata log was not kept.

In two of the three history runs, a thread of the librdkafka workload did not end and was killed. Its cause is unknown.

## Changed tests

| Change | Verdict |
|---|---|
| `UpstreamRelayTest`: rounds are split at 10 ms and must be fewer than half the arrivals; a delayed heartbeat may arrive twice | Weaker as a measure of batching, but it still fails if each heartbeat has its own round. Hedging permits the second copy |
| `ScriptedBroker`: a fetch times out after its own wait | As strict for short polls, and like production for long ones |
| `QuorumServer` skips its record check for a response without topics | As strict, since such a response has no records |
| `AdmissionWindowTest.roundTripSampleKeepsTransferTimeOutOfTheWindow` was deleted | Its mechanism is gone |
| `ApplyDelaysTest`, `ManualLog` | The same assertions and values |
| `ControllerDifferentialTest` omits the keys `towline.exited.`, `towline.balance.` and `towline.manual.` | Acceptable: stock has no such entries, and all other state is still compared |

The changes to `ChangeTracker`, `HeavyClientTest` and `PeerMetadataTest` have [an earlier review](metadata-0.4.0.md) only. Changes of constructor arguments were not reviewed.
