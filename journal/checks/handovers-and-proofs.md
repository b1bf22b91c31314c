# Independent test of handovers, backlog marks, leases and exit proofs

It ran unchanged processes of 01a6b1fc, and compared each find once with release 0.4.0. In that build, a quorum of several voters [granted no lease](../bugs/replication/R-344-idle-controller-grants-leases.md), so the runs with several voters say little about leases.

## Finds

Each showed in 2 of 2 runs, and its control passed.

| Find | 0.4.0 |
|---|---|
| [One `acks=1` record keeps a partition offline](../bugs/replication/R-600-absent-marked-leader.md), in two cases | Passes |
| [A return removes the backlog mark](../bugs/replication/R-601-return-removes-backlog-mark.md) | Also loses the records |
| [The preferred election fails in a mixed cluster](../bugs/replication/R-602-mixed-preferred-election.md) | Passes |
| [One kafkajs producer unbalances every topic](../bugs/replication/R-603-kafkajs-prevents-returns.md) | Passes |
| The failure of a broker that is also the only voter stops all reads | Passes |
| A killed combined controller or stock broker blocks its topic's name | Passes |
| A clock step deletes later records early | Also fails |

The five cases of the first four rows also failed on 70f2e4a2, which grants leases.

## Runs without a find

| Run | Result |
|---|---|
| Upgrade from 0.4.0, restart and rollback, with 3 controllers and 3 brokers | None of 23,950 `acks=all` records lost. `acks=1`: none of 19,918 in the restart; 9 in the upgrade and 4 in the rollback, where 0.4.0 nodes make no handover |
| 195 random planned operations, with a minimum ISR of 2 and 3 | None of 332,501 `acks=1` records lost |
| 8 stops of a combined cluster in random order | None of 567,076 lost |
| 8 further orderly stops, also with stock and 0.4.0 nodes and rollbacks while marked | No find |
| A history of 150 s with faults | 39,825 records were exact |
| 8 elections under `acks=0` and `acks=1` load | At most 0.6 s each |
| DeleteRecords after a kill and after a reassignment | 3.0 s, as designed |
| Reads in a quorum outage; a marked leader with a lost segment; name reuse after a Towline broker's kill, and after SIGTERM of a stock broker or a combined controller | No find in one run each |
| A ShareFetch at a cut-off leader after DeleteRecords | No record, but the run had no positive control |

A mixed history gave no verdict, because it started stock on a killed broker's files without `towline checkpoint`.

## Review of changed tests

| Test | Verdict |
|---|---|
| `LeadershipConfirmationTest` | Inverted: it required an isolated leader to serve committed records, and then required the refusal |
| `DelayedRequestTest` | Weaker: it tests the hold for 10 s in place of 26 s, since the limit fell from 120 to 25 s |
| `BrokerSwapTest` | Weaker: it accepts a Towline coordinator that is not the first replica |
| `LaggingSuccessorTest` | Narrower: it runs only under a stock controller |
| `ReplicationTest`, `MinIsrChangeTest`, nine further classes and the fixtures | As strict or stricter |
| `OffsetsTest` | Not read |
| [Adapted `deposed-controller-confirms-retention`](adapted-barriers-deposed-controller-confirms-retention.patch) | As strict: it fails on 0.4.0, and passes here. The original also passed 3 of 3 |
| [Adapted `listing-omits-groups`](adapted-suspected-listing-omits-groups.patch) | It changes one wait and no assertion, and passes on both builds. The original times out: its InitProducerId makes the coordinators exempt, so they do not return |

## Not tried

- Leases with distant or stock voters, and a long session with a real network partition.
- kafka-python after the disconnect at 25 s under a stock or 0.4.0 controller, which returns leaderships despite an exemption.
- Handovers and exit proofs through relays.
