# Suspicions and checks that are still open

The `leads-*.md` files have the verdicts on the other suspicions.

| Id | Subject | State |
|---|---|---|
| U-13 | A live quorum leader was replaced once at 1.2 million partitions, and cold brokers left ISRs for up to 49 s | Not attempted |
| C-2 | The ["Nul character"](cluster-simulation.md) failure, and one failure of `./build verify` on 2 cores | Not reproduced |
| C-8 | No simulator seed has delayed requests on a shared connection | Not attempted |
| | Consumer groups stall for 30 to 70 s under repeated broker restarts, also at 58f03511 | Seen by two independent tests of clients; not compared with stock |
| | Static KIP-848 members got UNRELEASED_INSTANCE_ID after a broker's pause | Seen once |
| | librdkafka's transactions hang after broker restarts | In one trace the client never sent TxnOffsetCommit; stock stalled once too |
| | An unclean election leaves hanging transactions (W12); `LeaderCatchUp` accepts another cluster's answer | Not attempted |

These tests changed with a fix, and nobody but the fix's author has compared their strictness yet.

| Test | Change |
|---|---|
| `ControllerDifferentialTest` | It expects the partition epoch of R-37, and deletes the topics that R-37 and R-38 make differ from stock's |
| `PlantedClusterBugTest` | Its search continues after a seed that stalls |
| `RecordedState`, `ScriptedReplica`, `QuorumCluster` | They release a stalled disk, answer the generation probe, and wait for the witness's sync |
| `VoterChangeTest`, `ForwarderTest`, `BrokerLifecycleTest` | One case each follows the new behavior |
| `RandomFaultTest` | Its runs with stock brokers have no transactions, because of T-36 |
| `DivergenceOperator` | It accepts R-8's wait also with intact disks |
