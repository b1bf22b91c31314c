# Leads about producers, limits and security

| Lead | Source | Verdict | Evidence |
|---|---|---|---|
| A shared `consumer_byte_rate` starves one consumer | Review of N-20 | Real, fixed | [N-26](../bugs/network/N-026-shared-quota-starvation.md) |
| A producer bypasses `producer_byte_rate` by reconnecting | N-20's kind | Real, unchanged: it is stock's behavior, and loses nothing | With a connection per request and 100 KB/s, Towline stored 112 MB in 10 s and stock 4.4.0 575 MB. Both throttle after a request. Delaying a new connection's first request would time out clients that work on stock. An `ip` quota bounds it. `KnownQuotaBugsTest.throttlesAProducerThatReconnects` is expected to fail |
| The same for `request_percentage` | N-20's kind | The same | By reading: a throttle pauses only its connection |
| Ed25519, Ed448 and RSA-PSS keys no longer load | Review of N-18 | Refuted | From PKCS12, all three complete a TLS 1.3 handshake. From PEM, they are refused at start-up, with the same message as in 0.2.0 |
| A controller exits with status 70 after ACLs with 30,000-character names | One run of the case for N-9 | Not reproduced | In one more run, the bound admitted 1,056 ACLs, and all controllers survived four starts. The first run's log was not available |
| zstd's native windows exhaust memory | U-10 | Refuted | An event loop decompresses one batch at a time, up to the batch limit. 320 batches of 120 MiB with a window of 128 MiB, on 32 connections, got MESSAGE_TOO_LARGE, and the peak resident size was 432 MiB at `-Xmx512m` |
| Segment indexes exhaust the heap | U-10, W14 | Real by arithmetic; not reproduced and not fixed | They take up to 1/820 of the stored bytes, so a heap of 256 MiB needs about 200 GiB of data in small segments. docs/reference/limits.md gives the sizing |
| Metadata and patterns exhaust the heap | W14 | Fixed | N-9, N-7. Compaction's memory is bounded by `log.cleaner.dedupe.buffer.size` |
| Without an authorizer, clients use the cluster's memory share | W15 | Documented, no promise broken | Without an authorizer, any client may also act as a broker or delete topics |
| HTTP is unauthenticated; dynamic passwords are stored unencrypted; a deleted credential keeps its sessions | W15 | Documented, no promise broken | docs/operations/monitoring.md and docs/operations/security.md. `connections.max.reauth.ms` ends such sessions |
| References in dynamic key store passwords and other dynamic values | Guards 1 | Fixed | N-1 |
| References in overrides of token secrets, providers and `broker.id` | Guards 4 | Fixed | N-2: overrides are merged before references are resolved |
| Long mechanism and resource names fill the log queue | Guards 3 | Fixed | N-4: `ConnectionIdentity` and `Caller` truncate them |
| A subscription's pattern hangs the group coordinator | Guards 5 | Fixed | N-7 |
| CreatePartitions and new matches of a pattern bypass `group_state` | Guards 13 | Fixed | T-14 |
| A disk's backlog refuses part of a kafkajs request | Clients 1 | Fixed | T-3 |
| `NOT_LEADER_OR_FOLLOWER` from a leader without contact, or a transaction's verification during a coordinator's move, makes kafkajs retry | Clients 1 | Fixed for 10 s | T-33 |
| The decompression budget, or the scan of a converted log, refuses part of a kafkajs request | Clients 1 | Real by reading; not reproduced | The first needs over 128 MiB of decompressed records in one request or exhausted memory. The second needs a retry that is older than the producer's last batch |
| Aborted ranges in an uncompacted topic, when a fetch starts between the last aborted record and the markers | Clients 5 | Fixed | T-5 |
| A newer Sarama reuses sequence 0 | Review of T-44 | Real, fixed | [T-48](../bugs/transactions/T-048-reused-cached-sequence.md) |
| Towline brokers of a mixed cluster gave 334 answers that violate RR5 | A check of client histories | Real; three causes in a later history | Of its 57 answers, 43 followed a copy from stock (M-30, M-33), and 4 a batch that stock had stored again ([M-40](../bugs/migration/M-040-stock-stores-retry-again.md)). 10 were DUPLICATE_SEQUENCE_NUMBER after a conversion, a success without an offset: stock's snapshot has only the last batch |
| A client restarts at sequence 0 in the same epoch | Replication | Fixed | T-1, now also while the first batch is cached |
