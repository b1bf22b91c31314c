# Promise check

## Problem

The requirements ask for a list of every promise, and for client histories that are checked against each one by someone who did
not write the server. A pass means little if the checker excuses the failure, so the checker was audited first.
[fault-harness.md](../decisions/testing/fault-harness.md) has the design of the harness and its earlier runs.

## Promises and their checks

A rule is the harness's. "Tests only" means that no recorded history covers the promise.

| Source | Promise | Rules | Tests |
|---|---|---|---|
| P1 | An acknowledged change is durable on a majority, and never reordered | `acknowledged change survives`, `one committed log`, `committed log is never revoked`, `linearizable metadata` | `QuorumScenarioTest`, which alone sees each sync |
| P2 | One leader in each epoch; a deposed one commits nothing | `one leader per epoch`, `no commit by a deposed leader` | `PausedVoterTest` |
| P3 | Brokers see a committed prefix without gaps | The three `broker view` rules, `observer log has no gap`, `observers get committed records only` | `QuorumScenarioTest` |
| P4 | An `acks=all` record is fetchable after one broker fails | `acknowledged record survives`, `acknowledged offset is in range`. On separate machines, a script also requires each record to be read while the broker is down | `ClusterScenarioTest` |
| P5 | No wrong answer about metadata | `linearizable metadata`, `request takes effect at most once`, `topic creation needs only one live broker`, `no fatal error` | `ForwardedChangeTest`, `VoterChangeTest` |
| P5 | No wrong answer about a partition | `end offset is current`, `end offset only grows`, `one partition leader per epoch`, `no sequence error` | `LeadershipConfirmationTest` |
| P5 | No outdated committed offset | `read returns the latest write`, `a stable offset includes every acknowledged commit` | `GroupReadTest` |
| P6 | A node with an old or empty disk catches up first | All rules, under wipes and rollbacks | `RecoverySearchTest`, `RebootTest`, `VoterVolumeTest`, `LogComparisonTest` |
| S1 | A burst of 50,000 records to 300 brokers starves no voter | | The `burst` phase of `bench/quorum-load`. CI has no test at this size |
| S2 | A voter that pauses for 8 s forces no election | Tests only | `PausedVoterTest` |
| S3 | A broker 3 million records behind loads a snapshot in chunks | Tests only | `LaggingBrokerTest` |
| Docs | Each record once and in order | `one offset per record`, `one record per offset`, `producer order`, `reader order`, `only sent records are read`, `retry is stored once` | `LateRetryTest` |
| Docs | Compaction and retention remove only what they may | `deleted key stays deleted`, `retention removes only expired records` | `TombstoneReplicationTest`, for outages longer than `delete.retention.ms` |
| Docs | Transactions are atomic and fenced, and end | `a transaction is atomic`, `no aborted read`, `a transactional record is read once`, `a fenced producer commits nothing`, `no hanging transaction` | `PlantedTransactionBugTest` |
| Docs | A follower serves only committed records | The transaction rules, with `FOLLOWER_READS` | `FollowerReadTest` |
| Docs | A reassignment ends on the requested replicas | `read returns the latest write` | `ReassignmentTest` |
| Docs | Everything returns without an operator, also after a power loss of all nodes | `recovery` | `LeaderlessPartitionTest`, with one broker absent |
| Docs | A rolling upgrade loses nothing | All rules, in `fault-harness upgrade` | `ReleasedDataTest` |
| Docs | A listing has every group | Tests only | `GroupReadTest` |
| Docs | The end that a leader's Fetch reports is current | Tests only | `LeadershipConfirmationTest` |
| Docs | Data that a broker cannot place is kept | Tests only | `ManualDirectoryChangesTest` |
| Docs | Topics work after a recovery from old metadata | Tests only | `RestoredMetadataTest` |
| Docs | Producers continue beside a silent or slow broker | Tests only; the runs report their longest gaps | `SilentBrokerTest`, `SlowFollowerTest` |

The harness has whole-volume rollbacks (four kinds), a leader that only clients reach, slow disks, slow links and flapping.

## Holes in the checker

Each exemption was for stock, but applied to the whole cluster. Each fix has a negative test in `ReportTest` or `TransactionCheckTest`.

| Was excused | Now excused only if |
|---|---|
| Any outdated committed or stable offset, if one broker was stock | A stock broker gave that answer, and it is not the final read. One client for each broker asks without retries, so a deposed coordinator is asked too |
| Any duplicate or reordered record, if one broker was stock | A stock broker listed an end offset in the leader epoch of the later copy, or all brokers are stock |
| A retry's second offset, if a stock broker reported it | The same: the broker that answers may only have replicated the copy |
| Any forwarded refusal, validation or refused placement, if one controller was stock | A stock controller acted as a leader during the request: from 3 s before its epoch was first seen until it reported a later one |

The first mixed run under these rules had 159 duplicates, and failed on the one that a Towline leader had appended. The segments and
stock's log showed the cause: a stock leader had refused a retry with a sequence error, and the client resent four batches under a new
producer epoch. The leadership moved before the last, which no broker can recognize. A resend now belongs to the leader of its first record.
The Java producer does not report which broker gave an error, so a mixed run still fails if the leadership moves before that record. One
later run did: its 11 duplicates match a sequence error in stock's log, one second earlier, for a retry that was 11 sequences behind. We kept that false positive instead of
an exemption without evidence.

The load also avoided a documented limit: a transactional producer restarted after any EndTxn that it may have resent, so a delayed
copy never met the next transaction. It now continues.

Two exemptions remain and name the node: a stock broker's resend, and the answers of a node that is not yet upgraded. No rule
exempts a limit of Towline.

## Tests that their authors had changed

| Test | Finding | Change |
|---|---|---|
| `DiskFaults` | Weaker. With witnesses in memory it allowed one hidden loss, where P6 covers any minority. Without the restriction, 30,000 `disk-loss` seeds still passed, but a script lost a commit at once: two of five voters reboot on restored volumes, and the third holder is absent for 4 s | The restriction is removed. 8035ed9 fixes that case, and `RebootTest` has the script. The loss remains possible if all four other voters have rebooted |
| `QuorumChecker` | Weaker. It skipped the comparison with the witness until a new voter had recovered | It ignores only the mark of a new directory |
| `Fingerprint` | Unsound. We expected the ignored handover state to have no effect, and asserted that. The assertion failed: a stalled disk starts handovers, and their backoff was ignored | The backoff is part of the state. Any other handover, or a probe, fails the search |
| `PlantedTransactionBugTest` | Slightly weaker. Any 19 failures could precede the expected one | Only the two rules that a shared epoch explains are skipped |

## Method on separate machines

Six clusters run side by side on 35 virtual machines: 3 and 5 Towline voters, each with four Towline, four stock 4.4.0, or two
and two brokers. Each broker and each recorder has its own machine, and the clusters share five machines for their voters. Two
quorums are dynamic, two get leadership transfers, and two clusters serve reads from followers.

For five and a half minutes, a fixed schedule fails voters and brokers concurrently. Partitions drop packets between servers only,
so clients reach every deposed leader. A disk is lost only after the role's previous loss was seen repaired. Slow disks, slow links
and power losses follow. Stock brokers do not sync before they acknowledge, so only one of them loses power at a time.

A script that shares no code with the harness checks offsets, epochs and transactions again, without exemptions.

## Rehearsals

| Commit | Clusters | Faults | Result |
|---|---|---|---|
| Shortly before d67339e | 5 voters with Towline brokers; 3 with mixed ones | About 105 | Pass |
| 507e775 | All six | About 310 | Four pass. **A committed transaction was lost in part on stock brokers.** One cluster missed `recovery`, because a broker's disk was still limited to 20 operations a second when the final reads timed out |

**A stock 4.4.0 coordinator skips the marker of a partition that has no leader.** After a kill of all brokers, the transaction
log had a leader two seconds before two data partitions. The coordinator logged that these were probably deleted, and completed one commit and one abort
without them. Each producer's next marker then decided its records: one committed record was never read, and four aborted ones were.
We first suspected the log comparison, but it had elected complete logs. The loss also occurs without any Towline node: stop a partition's only
broker, commit, start it, and abort the next transaction. Stock 4.0.2 keeps that record. The checker does not excuse this.

## Result at 05c2871

Five of the six clusters pass. **The cluster with three voters and stock brokers fails** on the skipped marker again.

| Brokers | Towline | Towline | Mixed | Mixed | Stock | Stock |
|---|---|---|---|---|---|---|
| Voters | 3 | 5 | 3 | 5 | 3 | 5 |
| Kill of one node or of all voters; clean stop | 6; 4 | 6; 3 | 7; 4 | 6; 4 | 6; 4 | 6; 3 |
| Pause; flapping | 6; 4 | 6; 4 | 5; 4 | 6; 4 | 6; 4 | 6; 4 |
| Partition; one-way partition | 12; 6 | 14; 6 | 12; 6 | 14; 6 | 12; 6 | 14; 6 |
| Wipe; rollback; rollback with a kill of the whole role | 4; 4; 3 | 4; 4; 3 | 4; 3; 3 | 4; 4; 3 | 4; 4; 3 | 4; 4; 3 |
| Slow disk; slow link | 2; 2 | 2; 2 | 2; 2 | 2; 2 | 2; 2 | 2; 2 |
| Power loss of a whole role with one lost disk; of one broker | 4; 0 | 4; 0 | 2; 1 | 2; 1 | 2; 1 | 2; 1 |
| All faults | 57 | 58 | 55 | 58 | 56 | 57 |
| Acknowledged records | 455,470 | 454,983 | 482,532 | 477,656 | 481,298 | 480,741 |
| Answered topic operations | 16,226 | 18,728 | 17,287 | 19,899 | 16,440 | 18,048 |
| Acknowledged offset writes | 25,261 | 20,022 | 20,088 | 20,865 | 13,769 | 11,807 |
| Transactions that took effect | 1,748 | 1,280 | 1,030 | 1,462 | 501 | 408 |
| Longest gap in seconds: records; metadata; transactions | 20; 24; 31 | 19; 18; 23 | 16; 24; 53 | 18; 22; 34 | 25; 27; 38 | 30; 30; 50 |
| Wrong answers of stock brokers, counted | | | 6,112 | 1,990 | 6,076 | 6,363 |
| Result | Pass | Pass | Pass | Pass | **Fail** | Pass |

After the kill of all brokers, two records of a committed transaction were never read, and one record of an aborted transaction was.
The stock coordinator logged a skipped marker for each of their partitions. The other stock cluster also logged one, without a
violation, and a mixed cluster can have a stock coordinator too. Their passes therefore do not show that they are safe from it.

No node exited by itself, and no Towline node logged an error. While one broker was down, each cluster's consumer read every
acknowledged record of the plain topic. A first attempt was stopped unchecked after about a minute, because its faults had begun
while the clusters were still being formatted.

On one machine, at the same commit:

| Check | Result |
|---|---|
| Rolling upgrade from 51e5617 under load: 3 voters; 5, brokers first; 3 dynamic with TLS, brokers first; 5 with stock brokers | Pass, with 241,910 acknowledged records. The old controllers refused 87 placements, and stock brokers gave 2 wrong answers |
| S1: 8 bursts of 50,000 records, 5 voters, 300 simulated brokers | No election and no fenced broker. The slowest commit of a small change took 38 ms |
| S2: `PausedVoterTest` with 20 pauses, and 3 pauses beside 300 simulated brokers | No election by a paused follower |
| S3: `LaggingBrokerTest` with 3 million records, and one of 300 simulated brokers | Each loaded a snapshot while commits continued |
| 30,000 `quorum`, 20,000 `disk-loss`, 5,000 `cluster` and 3,000 `transactions` seeds, from 700,000 | None failed |

## Two later fixes

7e6e898 lets a dynamic quorum resume after a power loss during a voter change. It passed 90,000 `quorum` and `disk-loss` seeds, but
a review found a loss that 05c2871 did not have. Remove voter 5, add voter 6, and commit on 1, 2 and 6 while the others lag. Then 1 and 2 reboot on
volumes from before the removal, and 6 is absent: a leader without that commit is elected. 9bb9385 fixes this, and `RebootTest` has the script.

**With volumes from between the removal and the addition, the commit is lost at all three commits.** No running voter knows of voter 6.
Only a minority was restored, so this violates P6. [Q-6](../bugs/quorum/Q-006-restored-before-voter-change.md) has fixed it since.

The runs on separate machines were not repeated for these fixes. At 9bb9385, on one machine:

| Check | Result |
|---|---|
| 5 dynamic voters, 54 faults including deletions of all witnesses, and 30 voter changes | Pass, with 86,144 acknowledged records |
| Rolling upgrade from 51e5617 with 5 dynamic voters | Pass |
| 30,000 `quorum`, 20,000 `disk-loss`, 2,000 `cluster` and 1,000 `transactions` seeds | None failed |

## Not covered

The runs on separate machines had no stock controller, TLS, voter change or `transaction.version` 1. Those passed on one machine
at other commits, except TLS, which only the upgrade and `RandomFaultTest` use. No history has a power loss of all stock brokers.
