# Independent test of handovers under the tree, and of catch-up

An independent test read 679916669, 8e4c9db6d, 29b9ec33a, 2f4862de2 and d2256b169, and ran a build with them as separate processes on a busy machine.
nftables cut links, `tc` limited them, and a proxy split responses. It found two regressions of availability, and no loss or wrong answer.
No run had TLS, more than seven brokers, or relays for each rack.

## Finds

### A broker with a backlog never leaves a slow source

A broker restarts under the tree while one follower's link to it carries 1 Mbit/s. Its links to the leader and the other follower are fast.
`SourceFetcher.detectFailures` judges no primary while the broker is behind, and no timeout ends a response that keeps arriving. If the metadata changes faster than that link, the broker is unfenced while its lag grows.

| | This build | A broker of 0.4.0 | This build, no limit |
|---|---|---|---|
| Unfenced after, with a fixed backlog | 13.6 s | 1.0 s | 1.1 s |
| Unfenced after, with continuous changes | 7.9, 8.2 and 8.1 s | 1.4 and 1.0 s | 2.2 s |
| A new topic on it then accepts a record after | 15.9 and 16.4 s | 0.1 s | Not measured |

A broker that kept running, or was paused for 3 s, left the same follower in time. Fixed as [Q-762](../bugs/quorum/Q-762-backlog-keeps-a-slow-source.md).

### A broker follows a former leader while its response arrives

With default settings, the quorum leader's link to one broker carries 300 kbit/s. A change of about 0.7 MB is in transit when the leadership moves.
`Fetcher.isResponseInTransit` no longer has a bound for a broker, so it asks no other voter, and sends its heartbeats to the former leader.

| The broker follows the new leader after | This build | 0.4.0 |
|---|---|---|
| `towline quorum transfer` | 18 s, and it is fenced for 9 s (2 of 2) | 0.1 s |
| The same without the large change | 0.04 s | Not measured |
| SIGTERM of the leader, whose kernel still sends the response | 7.4 s | 0.4 s |

Fixed as [Q-763](../bugs/quorum/Q-763-slow-response-hides-the-next-leader.md).

## Runs without a find

| Run | Result |
|---|---|
| Brokers of stock 4.4.0, 0.4.0 and this build return 675,000 records behind: 4 rounds, with a pause, a full leader and all controllers full | Equal metadata, and no exit. They were unfenced within 5 s, or 13 s with full disks |
| A stock and a Towline broker return 648,000 records behind at 6 Mbit/s: the follower pauses in the download for 1.2 s or for good, the leader's syncs take 2 s, or it is killed | Both had a new snapshot and equal metadata, and were unfenced within 8 s. The short pause restarted no download |
| A rolling upgrade from 0.4.0 under the tree, controllers first, with seven brokers under load | No handover but the shutdowns', and no suspicion |
| In that run, five cuts between brokers and only the leader, two of them with brokers of 0.4.0 | Six of seven brokers caused a handover in 1.9 s without a fence. No minority caused one. All 20,618 acknowledged records and 973 changes remained, and none of 5,624 end offsets was stale |
| The controllers' responses to a partition's leader arrive at one byte in 300 ms | Once replaced, it acknowledged nothing and listed no stale offset in 32 rounds |
| Responses to two forwarded creations and to the markers of three transactions arrive byte by byte | Right results. With the leader killed halfway, the creation was reported as possibly applied, and was |

## The changed tests

| Test | Verdict |
|---|---|
| `RelayedHandoverTest` | Stricter: 4 s instead of 8 s, in three modes |
| `CatchUpTest`, for `KnownSlowLinkBugsTest` | As strict, and it adds stock brokers |
| `LogFollowerTest.writesARequestedSnapshotWithinABurstOfThreeMillionRecords` | It now requests the snapshot itself, through code that the fix did not change. Only `CatchUpTest` and `SnapshotRefreshTest` test that fix |
| The benchmark's `StockObserver` | Right for a restart: stock's `QuorumState` starts without a high watermark. But stock sets one when a download ends (`KafkaRaftClient`), whereas the model now reports none in its next Fetch, and could get a second snapshot |

By reading, no test covers the change of `isResponseInTransit`, or a download that outlasts a silence of 600 ms. No fix was reverted to check its test, and the measurements were not repeated.

## Leads

- A relay that stays with a slow follower should delay its children too, and a child never leaves a last relay that advances, however far it lags.
- A share member's isolation lease of 10 s counts as granted whenever the response arrives. Only the request's timeout of 5 s bounded that, and a response in several parts now extends it.
- The leader's empty response makes a paused Towline broker with `direct` report its high watermark again, so it gets records while its snapshot is written. `CatchUpTest` lacks that combination.
- Each attempt at a requested snapshot fills a nearly full disk for a moment, five times in 10 s. A concurrent append could fail, but none did in one run with 2,361 small changes on tmpfs.
- The upgrade was not run with the brokers first.
