# What each remaining limit needs

The rule: no limit may be data loss or a wrong answer from one fault, under default settings, in something that Towline decides. We read every
limit of docs/reference/guarantees.md, the warnings and safety options of the other pages and of `preflight`, and every log message at WARN.

## Fixed

| Limit | Test | Decision |
|---|---|---|
| A delayed EndTxn, marker, TxnOffsetCommit or InitProducerId affects the next transaction | `DelayedRequestTest` | [delayed-requests.md](../decisions/coordinators/delayed-requests.md) |
| A delayed OffsetCommit lowers an offset (it was undocumented) | `DelayedRequestTest` | The same |
| Adding replicas replaces a reassignment | `ReplicaExpansionTest`, `GrowingClusterTest` | [replica-expansion.md](../decisions/controller/replica-expansion.md) |
| Records after a deleted segment are not served | `ManualDirectoryChangesTest` | [unknown-data.md](../decisions/storage/unknown-data.md) |
| All replicas become strays if each lacks a segment | `DamagedSegmentTest`, `ManualDirectoryChangesTest` | [unknown-data.md](../decisions/storage/unknown-data.md) |
| Every listing has duplicates for 60 s after a move | `GroupReadTest` | [group-coordinator.md](../decisions/coordinators/group-coordinator.md) |
| A damaged base offset within a gap of compaction | `DamagedBaseOffsetTest`, `StockConversionTest` | [gap-checksums.md](../decisions/storage/gap-checksums.md) |
| A listing misses an entry if another with its client id overlaps it | `GroupReadTest` | [group-coordinator.md](../decisions/coordinators/group-coordinator.md) |
| A listing misses a group that moves to a stock broker | `TransactionTakeoverTest` | [group-coordinator.md](../decisions/coordinators/group-coordinator.md) |
| Without ELR, a stock last in-sync replica leads from a backup of a stopped broker | `LogComparisonTest` | Its shutdown epoch shows the rollback. A crash between its registration and the loading of its logs looks the same, and costs a comparison |
| Two restored voters of five lose a commit beside two that never rebooted | `RebootTest` | [witness-location.md](../decisions/quorum/witness-location.md) |

The limits that are a loss or a wrong answer are bugs, with a file in [bugs/](../bugs) each. The [known issues](../../docs/known-issues.md) list the
open ones. The tables below have the others.

## Limits of guarantees.md

| Limit | Needs |
|---|---|
| `quorum recover` discards changes; later topics are unknown | A lost majority, and an operator |
| An old prefix in Metadata and Describe; a follower's high watermark; lag from a Fetch | No wrong answer: they are committed prefixes, and promised as such |
| A change is resent; a refusal from outdated state; no sync; a delayed request; a listing after a move from stock; a voter without recovery; no pre-vote | A stock node |
| Fewer than 3 replicas, minimum ISR 1, unclean election, a lost marker | A setting, or fewer than three brokers |
| `acks=1` loses records in an election | The client's choice. kafka-python 2.3.0 has it by default |
| Duplicates without idempotence | The client sends no sequence |
| Duplicates after `delivery.timeout.ms` | An outage of 2 minutes, after which the client changes the batch's epoch and sequence |
| A late retry without an offset; an evicted producer | A success, or an error that says the outcome is unknown. Renewed timestamps are T-21 |
| Tombstones expire | A consumer that lags by a day, which the topic's setting allows |
| Strays take space | No loss |
| A listing of over 60 s | A raised client timeout, or a client that retries one broker for that long |
| Two lost disks of a partition; a witness restored with its data | Two faults; a configured witness and two restored devices |
| Retriable errors without a proof of leadership; all limits under Availability | Time only |

## Other pages, `preflight` and log messages

| Warning or option | Needs |
|---|---|
| quorum.md, Limits: a rolled-back witness, half of the voters | That fault, a lagging voter and absent holders |
| quorum.md: a quorum of one or two | That size, and a restored or damaged disk |
| controller.md: a delayed registration | A stock node. It costs a restart |
| replication.md: unread records are not checked | Damage on every replica |
| slow-brokers.md: leases of a deposed controller | `acks=1` |
| swap.md: deleting the guard directory. recovery.md: `--standalone`, `trust`, `--accept-loss` | An operator acts against the instruction |
| `towline.controller.elect.last.known.leader`, `unclean.leader.election.enable` | Off by default |
| `towline.witness.dir`, `towline.quorum.witness.sync.always`, fast fencing, suspicion and stall timeouts | Each value is safe for `acks=all` and one fault; they trade time |
| `preflight`: replicas, minimum ISR, unclean elections, no ELR | The rows above |
| `preflight`: ignored keys, slow disk, certificates, unused witness directory, unreachable peer, differing snapshot | No loss |
| Log: "Unclean election", "loses committed records", "accept that risk" | A setting or an operator |
| Log: "Records may be missing", "is damaged", "Repairing", "Keeping the part", "Renaming", "Moving the segments", "Ignoring damaged snapshot" | Another replica restores the data, unless there is only one |
| Log: "forget their least recent ones" | The evicted producer above |
| Log: "Skipping the marker" | The partition has no open transaction of that epoch |
| All other warnings | A retry, a refusal or an ignored key |
