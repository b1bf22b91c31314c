# Independent test of five remaining fixes, changed tests and the known issues

An independent test read 66d2c5238, 115297024, 355bbdf43, 614b4e35d and 6b661411d, and ran builds with them as separate processes on a busy machine.
It found four regressions, and no loss or wrong answer. No cluster had more than three brokers, a relay or a stock broker.

## Finds

| Change | Steps | Result | Controls | Cause |
|---|---|---|---|---|
| 6b661411d | An HTTPS URL for keys or tokens answers with 302, 307 or 308 | The node exits with `duplicate element: https` (7 of 7) | The previous build and 0.4.0 follow 302 and 307 | `Set.of("https", protocol)`, and a test with only HTTP. Fixed by ad523052f: four redirected starts pass, and a loop and two redirects to HTTP are refused |
| 6b661411d | A dynamic inter-broker key store's file is missing at a restart. It is later written with a certificate of an untrusted authority | The running node serves that certificate (2 of 2) | It keeps its stores if the file was present, on the previous build and on 0.4.0 | `TlsContext` skips the checks of a replacement until a dynamic load has succeeded |
| 6b661411d | Ten consumers with batches of 1 MB share 200 KB/s, which changes by 1 B/s every 5 s | One and two consumers get no record in 130 s (2 of 2) | Each gets 2 to 5 MB with a constant quota, and on the previous build | `QuotaMeter.setRate` empties the queue at every change |
| 66d2c5238 | A broker restarts under the tree with a backlog. Both followers' links to it carry 100 KiB/s, and the first one then recovers | It serves after 38 and 79 s | 3.6 s on the previous build (two runs), and 0.2 s if both recover | `SourceFetcher.isProbeDue` excludes that follower for the whole backlog. [Q-762](../bugs/quorum/Q-762-backlog-keeps-a-slow-source.md) states the rule. Fixed as [Q-1180](../bugs/quorum/Q-1180-backlog-ignores-a-recovered-source.md) |

## Runs without a find

| Change | Run | Result |
|---|---|---|
| 66d2c5238 | The second slow follower is paused, cut off from the voters or killed, or the leader is killed; one run each | Equal metadata. The broker served after 2 s in the first two cases, and after 26 and 35 s in the others, in which it returned to a slow follower |
| 115297024, which c7c3ddb5f has replaced | Compaction and 24 moves beside 10,644 DeleteRecords requests, with six kills | 378 retries got their offsets, and 378 other batches with those sequences were refused |
| 355bbdf43 | One member fetches abandoned records from two leaders, and a proxy spreads the arbiter's response over 3, 7 or 12 s; eight runs | It never held both. The grant counted after 3 s, and not after 7 or 12 s. Every record was delivered afterwards |
| 614b4e35d | A topic's or the cluster's minimum ISR rises while 2,000 to 3,000 rejoins wait behind delayed responses; four runs | A write was accepted within 0.21 s. With a short queue, that does not isolate the fix |
| 614b4e35d | The minimum changes 240 times between writes, with kills of a follower and then the leader | All 608 acknowledged records remained, and none was acknowledged below the minimum |
| 6b661411d | A config provider is down at a restart; a quota is raised after six consumers have closed | The rotated store applied within 3 s of the outage's end, and another subject was then refused. The first record came after 0.9 s |

## Changed tests

These verdicts are by reading. No fix was reverted to check its test.

| Change | Verdict |
|---|---|
| `ListingClaimsTest` and `ListingSourcesTest` are deleted | Their classes are gone. They checked that a listing has no duplicates, which `GroupReadTest` now expects to fail ([T-22](../bugs/transactions/T-022-inexact-listings.md)) or checks through delegation. Its checks for omissions are stricter |
| `SentClaimsTest` is deleted | One case lacks a successor: a former coordinator lists a partition for exactly 60 s after its move to stock. `TransactionTakeoverTest` checks the start of that period. In `CoordinatorMovesTest`, the local broker never loses a partition |
| `ZoneCluster` | Not weaker. It had no assertion in the removed lines, and each has an equivalent default. Its exits are all proven; `NameReuseBarrierTest` has an unproven one |
| 467bec592 in `GroupReadTest` | It only adds a check, and every attempt must list all ids. It is weaker than 0.4.0's test, which required the first listing after a restart and a move to have no duplicates: now any attempt until the timeout suffices |
| 10945a757 in `TowlineAdmissionTest` | It follows the changed rule. The rows of the removed allowance need no successor. No row reaches the cap of 10,000 records |
| 6750620fc in `TowlineAdmissionTest` | Weaker: 30 slow brokers instead of 16 also passed if almost a fifth were ignored. ad523052f has restored the boundary |
| 6750620fc in `EarlySnapshotTest` | Stricter for the default: the removed row's sender now gets the log, and a new row keeps the snapshot at the log's start. No row covers the strict mode, which keeps the former rule |

## The known issues

Each entry of docs/known-issues.md was compared with its bug's file, the tests and the README. Tests were matched by their names and comments, and not run.

- No entry describes a bug that its file calls fixed. Those of R-202, R-603 and T-43 describe a fix's cost or limit.
- The README lacked most outages and refusals of all-Towline clusters and clients, and still named shared quotas. Both are corrected.
- The entries without an expected-to-fail test are in the [open checks](../open/checks.md#known-issues-without-an-expected-to-fail-test).

## Leads

- When its last follower fails, a broker with a backlog changes to the leader, but returns to a slow follower within 11 ms, because the probe is then due.
- A redirect from HTTP to HTTPS does not use the JAAS entry's trust store, so the node does not start with a private authority.
- A `Location` with an unescaped `|` stops the start, as on 0.4.0. Stock 4.4.0 follows it.
- By reading, the client's credentials follow a redirect to another port of the same host.
