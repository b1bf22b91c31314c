# Independent test of the rollback check of dynamic configs and directories

It tested 0f5ce6114, 2dc05a723 and f3a808e2d on real processes, with Kafka 3.9.1, 4.0.2 and 4.4.0.
It found no regression and no false refusal, but seven wrong approvals: [M-1300](../bugs/migration/M-1300-stock-ignores-defaults-after-rollback.md) is only partly fixed.

## Finds

In cases 1 to 6, the file kept records for 168 hours, the cluster default was `log.retention.ms=-1`, and 100 acknowledged records were 10 days old.
`towline checkpoint` approved the rollback without a warning, and stock deleted all of them. 0.4.0 does the same.
Without the trigger the records stayed, or, in case 6, the command refused.

| Case | Trigger | Releases; runs | Cause |
|---|---|---|---|
| 1 | `listener.name.client.num.network.threads=8` is in the snapshot, and the retention is set later | 4.4; 2 of 2 | The check starts from every value of the snapshot, but stock loads no key with a listener prefix from it |
| 2 | The retention is a reference to a config provider of the file | All; 3 of 3 | Stock resolves a dynamic value only with dynamically declared providers, and drops it |
| 3 | The inter-broker certificate's authority changes through dynamic stores, and the file is not updated as the manual asks | All; 3 of 3 | TLS values are not checked. Stock changes both stores in one step, which fails its handshake check |
| 4 | The broker's only own value, a retention of one hour, is deleted after the snapshot | 4.4; 2 of 2 | Stock never clears the snapshot's values of an empty resource, also after a snapshot of its own |
| 5 | The broker has `listener.name.client.max.connections.per.ip` and `max.connections` | 3.9 and 4.0; 2 of 2 | Stock cannot change the first key, and the check has no such rule |
| 6 | The snapshot has `num.replica.fetchers=8` and cordons a directory that is then removed; the count becomes 2 | 4.4; 2 of 2 | One violation makes the check discard the snapshot, whose other values stock loads |
| 7 | A combined node of three voters lists one bootstrap server, and a default changes after its stop | 4.4; 4 of 4 approved, stock started once | `hasRedundantVoters` counts addresses, so the command neither reads the quorum nor warns. Stock rejected the defaults |

## Runs without a find

| Run | Result |
|---|---|
| SASL and ACLs, under a Towline and a 3.9.1 controller | Refuses, and approves after the remedy. Without Describe on the cluster it warns, and checks the broker's copy |
| 120,000 partitions of other brokers in the metadata | 1.2 s with 48 to 256 MiB of heap; 2.2 s with 24 MiB, where 0.4.0 takes 0.6 s |
| A paused or an absent quorum, twice each | Warns and approves after 6.4 to 6.7 s |
| `lost+found`, a directory `backup-20270110`, strays, and deleted logs with foreign files | Only deleted logs are removed |
| A rollback to 3.9.1 just after a stray's deletion; two kills after a request to move a log | Stock starts |
| Seven further sets of configs | Refused when set, or stock kept the records |
| `quorum recover --compare` | Refuses a directory without a log, and the node's own. Accepts a broker's, also with only a snapshot |

## Verdicts

- 0f5ce6114 holds.
- 2dc05a723 holds for the rules that it has, and misses the cases above.
- f3a808e2d holds, but an identical copy of the recovered directory counts as a comparison (2 of 2). So the backup itself replaces `--trust-clock`.
- No existing test lost an assertion. By reading, each fix has a test that fails without it.

## Not tested

- A broker so far behind that 4.4 fetches the leader's snapshot before it loads its own.
- A dynamic `metric.reporters` from before the swap, and host names in `max.connections.per.ip.overrides` that no longer resolve.
- The time to remove large deleted logs, a move whose target is already on disk, and load with faults.
