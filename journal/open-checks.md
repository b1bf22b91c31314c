# Suspicions and checks that are still open

The `leads-*.md` files have the verdicts on the other suspicions.

| Id | Subject | State |
|---|---|---|
| U-13 | A live quorum leader was replaced once at 1.2 million partitions, and cold brokers left ISRs for up to 49 s | Not attempted |
| C-2 | The ["Nul character"](cluster-simulation.md) failure, and one failure of `./build verify` on 2 cores | Not reproduced |
| | Consumer groups stall for 30 to 70 s under repeated broker restarts, also at 58f03511 | Seen by two independent tests of clients; not compared with stock |
| | Static KIP-848 members got UNRELEASED_INSTANCE_ID after a broker's pause | Seen once |
| | librdkafka's transactions hang after broker restarts | In one trace the client never sent TxnOffsetCommit; stock stalled once too |
| | An unclean election leaves hanging transactions (W12); `LeaderCatchUp` accepts another cluster's answer | Not attempted |

An independent review of the changed tests found these weaker.

| Test | What is lost |
|---|---|
| `ControllerDifferentialTest` | It deletes topics before the comparison where R-37 and R-38 differ from stock, even unrelated leaderless ones. Forced progress reports hide lagging leaders. It does not require R-18's error |
| `RecordedState` | It no longer detects a leader that waits for its own sync before it answers a Fetch |
| `ScriptedReplica` | It answers the generation probe itself, so its tests do not cover that |
| `DivergenceOperator` | It accepts R-8's wait also with intact disks |

Nobody but their authors has reviewed the acceptance of NOT_ENOUGH_REPLICAS in the simulator's `AdminClients` and `ForwardingClients`, or the change of
`LeaderElectionTest.shutdownOfTheLastInSyncReplicaKeepsItsBacklog`. `RandomFaultTest` runs no transactions with stock brokers, because of T-36.

These open bugs have no expected-to-fail test: Q-27 under a stock leader, and kafkajs's failed `commit()` after a coordinator's move (T-33).
