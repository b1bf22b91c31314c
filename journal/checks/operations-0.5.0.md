# Independent test of upgrades, rollbacks and recovery

An independent test followed docs/operations on a21d97695, as separate processes on a shared machine. It reviewed no particular change or changed test.
A power loss was an ext4 shutdown that discards unsynced writes. Both finds need no fault, and release 0.4.0 has both.

## Find 1: after a rollback, stock ignores every cluster default and deletes records

While all brokers run Towline, set the cluster defaults `log.retention.ms=-1` and `num.replica.fetchers=4`. Write records that are 10 days old, and roll one broker back.
`safe-to-stop` and `checkpoint` exit with 0. Stock logs `Cluster default configs could not be applied`, and uses its file's retention of 7 days.
Once it leads, it deletes all 100 `acks=all` records, and the Towline followers adopt its start offset. It also ignores the default of `min.insync.replicas`.

- **Runs:** 2 of 2, with 4.4.0, and with 3.9.1 and `num.io.threads=32`; 1 of 1 on release 0.4.0. Without the second default, all records stay. One broker's own value on 4.0.2 failed only that broker's values.
- **Promise:** after `towline checkpoint`, stock serves every record, and retention removes only expired ones.
- **Cause:** `StockConfigCheck` validates a default only while a stock broker is registered, and `RollbackCheck` reads no dynamic broker config. Stock itself refuses a thread pool beyond half or twice its current size.
- **Other keys:** of 4,340 values of 124 keys, Towline accepts and 4.4.0 refuses those of the thread pools, `log.cleaner.dedupe.buffer.size`, `max.connections`, `max.connection.creation.rate`,
  `group.*.assignment.interval.ms`, `log.local.retention.ms`, `log.remote.copy.lag.ms` and a repeated item of `log.cleanup.policy`. No topic or group value differs, also on 4.0.2 and 3.9.1.

## Find 2: stock exits on a stray that awaits its removal

A follower copies a compacted log again, and is stopped before it has removed the former one. That takes 2 s, or up to 20 s while logs are being deleted.
`checkpoint` exits with 0, and no `*-stray` is left to move. Stock exits at each start on `t-0.1-stray.1-towline-delete`, until that directory is removed.

- **Runs:** 2 of 2, with 4.4.0 and 3.9.1; once under load on `__transaction_state`; 1 of 1 on release 0.4.0. A stop 25 s later passes.
- **Promise:** after `towline checkpoint`, stock can start.
- **Cause:** `StrayWriter` appends the suffix of a deleted log to the stray's name, which stock cannot parse. Neither a shutdown nor `checkpoint` removes it.
- **Of the same kind:** `checkpoint` accepts a log directory with `lost+found`, on which stock exits too.

## Other runs

No run below lost an `acks=all` record, except in topics that were created or deleted after a restored backup.

| Run | Size | Result |
|---|---|---|
| Upgrade from 0.4.0 with kills, and rollback of all nodes to 4.4.0, under transactions, compaction, reassignments and all group types | 7 nodes, 61,233 records | Find 2. The swap back ended at the second controller, with the documented refusal of an orphaned config |
| Upgrade with kills of all nodes, then rollback and swap of the brokers | 6 nodes, 21,489 records | Two retries of a batch in a log that stock had compacted were refused, as in D-58 |
| Rollback and swap of the brokers with 3.9.1, and twice with 4.4.0 after power losses | 18 replacements, 39,640 records | Pass, except for the leads. The 3.9.1 cluster refused the load's KIP-848 groups, as it must |
| In those runs, a power loss during a broker's checkpoint or conversion | 27 power losses | Each repetition succeeded |
| "Lost majority", a restore and `--voters` for all voters, in dynamic quorums of separate and of combined nodes. Power losses interrupted `quorum recover` | 13 recoveries, 17,342 records | Only changes and topics after the backup were lost, as documented |
| Stock starts on a crashed broker before the checkpoint, then either kind starts | 2 starts | Stock exits; equal records |
| The shell functions of the swap guide, after SIGTERM and SIGKILL | 6 replacements | None returned early or hung |
| Swap and rollback of combined nodes with SASL_SSL, SCRAM, tokens, ACLs and rotated key stores, on 4.0.2 | 6 replacements, 6,891 records | Pass |
| `safe-to-stop` just after another node's stop, kill, pause, reboot or disk loss | 27 faults, 15 approvals | The cluster was writable after each approved stop |
| `broker remove` of a dead broker, while the active controller is killed | 1 run | Pass |
| The tools of each release against the other's cluster, and wrong arguments | 24 and 41 commands | Right exit statuses, and no stack trace |

Listings omitted groups only while a stock broker ran. In one recovery, a Java KIP-848 consumer threw `IllegalStateException` from its own fetch path.

## Leads

- After a swap from 3.9.1, two retries of a producer's fifth-latest batch got DUPLICATE_SEQUENCE_NUMBER in place of their offset. They were not analyzed.
- On stock 4.4.0 brokers, a share group had not received the last 37 records of one partition at the end of a run, and one dead letter was missing. No all-stock control ran.
- By reading, `checkpoint` on a killed broker checks a copy of the metadata that can lack the latest features and topics.
- By reading, `quorum recover --compare` accepts a log directory without a metadata log as the comparison that `--execute` requires.
- The swap guide does not mention stock's `--override` arguments, whose values the properties file lacks.
- `towline broker undrain` reports success for an unknown id, and `towline log dump` prints nothing and exits with 0 for a directory without a log.

Not run: OAuth and Kerberos in a swap, a rollback of a dynamic quorum, an upgrade on a nearly full volume, and `safe-to-stop` beside a stalled disk.
