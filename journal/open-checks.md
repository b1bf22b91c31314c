# Suspicions and checks that are still open

No attempt has been made on these.

| Id | Subject |
|---|---|
| U-2 | A damaged base offset in an old or converted compaction gap may be taken as valid ([gap-checksums.md](gap-checksums.md)) |
| U-4 | A lost disk beside an absent 3.9 candidate, or a damaged epoch in the last LeaderChange, may lose a commit |
| U-13 | A live quorum leader was replaced once at 1.2 million partitions, and cold brokers left ISRs for up to 49 s |
| C-2 | The ["Nul character"](cluster-simulation.md) failure, and one failure of `./build verify` on 2 cores |
| C-5 | The fault harness only counts fatal transaction errors, and drops INVALID_REPLICATION_FACTOR |
| C-7 | CI runs neither the fault harness with stock or mixed brokers, nor the burst with 300 observers |
| C-8 | No simulator seed has several directories, compaction or delayed requests on a shared connection |

An independent review of the tests that changed since 6cf777d1 found this lost coverage, which is not yet restored.

| Test | To restore |
|---|---|
| `ReplicaExpansionTest`, which replaced `UnderReplicatedTopicsTest` | Deleted and expanded topics leave the list, as does a partly expanded one that is reduced |
| `RebootTest` | Two voters and exactly one absent controller, after a power loss of all |
| `TransactionScript` | It retries every EndTxn that gets CONCURRENT_TRANSACTIONS. Only Towline's version 5 commit outside `Ongoing` may need that |
| `DelayedRequestTest` | An older pooled connection raises an offset. Only `CommitOrderTest` covers it |
| `TwoReplicaRestartTest` | The move of an only replica from a stock leader |
