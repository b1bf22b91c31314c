# Independent test of the refused-retry check, and of the TLS, quota, T-1190 and Q-1180 fixes

The runs used real processes on an overloaded machine. They found no lost data and no wrong answer.

## The checker's exemption (c5667969b)

- **The [trace](chance-failures.md#a-retry-of-a-batch-that-only-stock-had) is right.** The history and the logs of brokers 102 and 104 confirm the read in epoch 3, the deletion, the restart and the refusal.
- **The leader had no safe better answer** with the state that it keeps. Stock's description does not prove a commit, an append duplicates the batch, and a retriable error ends in a timeout.
- **The exemption could hide a wrong refusal.** `LogRestart` had no time, so a restart after the refusal counted. A synthetic history in which the leader had the record failed.
  It passed once a restart from offset 0 was added, which a later reassignment away and back logs. The failed run has four restarts of that form.
- By reading, the check also ignored a former Towline follower that had the record, and did not verify that stock had deleted the offset.

The verdict was to accept it with a time on each restart. aa453b655 [undid it](../bugs/testing/C-1170-documented-refusal-fails-run.md) instead, and `testkit` is as before.

## Finds

| Find | Runs | Cause |
|---|---|---|
| Six consumers share 25 KB/s with 1 MB batches, and close. After a raise to 75 KB/s, a new one waits far longer than the debt of 16 to 29 s (computed) | No record in 70 s; none in 100 s; the first after 83 s. 0.4.0: 5 s, with a smaller debt, in one run | Since 2cb0e39f0, `QuotaMeter.setRate` keeps the deadlines and the share of the old rate if any debt remains |
| An accepted dynamic key store of a new authority is missing at a restart. It is refused, with an error in the log, when its file returns unchanged | 2 of 2, and in 0.4.0. It is applied if the file is present | It is compared with the trust store of the properties file |

## What passed

| Change | Case, one run each | Changed tests |
|---|---|---|
| 2cb0e39f0, TLS | A late file with another issuer or subject is refused, and a change of another TLS key does not apply it. A store is applied after its config provider's outage | Only an addition |
| 2cb0e39f0, quota | With a change every 5 s, each of ten consumers got 2 to 4 MB in 130 s. After a raise to 100 MB/s, the first record took 1 s | The test checks after 31 s, and no longer that a raise gives an allowance at once. It has no large raise that leaves debt |
| 724e2b5ba, T-1190 | The share group keeps its position over the upgrade and a restart. Two restarts changed none of 80 random groups | Only additions |
| 45efd0055, Q-1180 | The broker served 3.6 s after its first follower recovered. With its source paused and the other follower at 100 KiB/s, it took 78 s, and then had the same config as its peer | `staysWithSlowFollowersWhileTheBacklogShrinks` allows one change of source in 10 s instead of none. The fix needs that, and its file says so |

Eight swaps and restarts among 3.9.1, 0.4.0 and 724e2b5ba, with random operations on 80 group ids, left every coordinator available.
Their comparison is inconclusive: the run set `share.version=0` before most steps, and up to six differences per step were read. Most were share groups without their members.

## Leads

- One id had no group after 0.4.0 deleted its classic group, and had its earlier share group after the upgrade. That follows T-1190's rule, but the known issue names only deletions by 3.9 and 4.0.
- Not run: streams groups across a rollback, T-1190 with compaction, and the new tests without their fixes.
