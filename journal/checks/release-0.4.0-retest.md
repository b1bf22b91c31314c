# Independent tests of release 0.4.0: limits, core, tools and clients

Three tests ran on unchanged processes of b64af27d, on one overloaded machine. Each bug that they found has its own file.

## Runs without a loss

| Area | Runs | Result |
|---|---|---|
| Limits | Six runs with up to 10,000 replicas and 12,500 connections for each broker, 4,500 transactional producers and 26,000 members. Racks were killed, paused and restarted, and all brokers killed | 1.77 million acknowledged records and 202,000 transactions were exact |
| Core | Eight histories with 62 faults, including real power losses, and 995,000 entries. No rule was relaxed | No `acks=all` record, change or offset was lost. One run failed on a fenced KIP-848 member, and one on a rule that rejects a permitted confirmation without an offset |
| Secured swaps | 12 swaps and 12 rollbacks on 4.4.0, 4.0.2 and 3.9.1, with one controller | No wrong grant or denial |
| Power losses | 49 during a start, 24 of them in a conversion; 31 in `checkpoint`; 7 in stock's recovery | 44 of 44 read-backs were exact |
| Streams and Connect 3.3.2, 3.6.2 and 3.9.1 | 76 faults and 204,370 records | Exact, except that Streams 3.6.2 purged 19 uncommitted repartition records, which matches its KAFKA-17635. That was not run on all-stock |

## Suspected losses and wrong answers

| Suspicion | Verdict |
|---|---|
| 10,304 records were missing in one run at 1,000 brokers | Not reproduced in 104,505 records on 9 overloaded brokers, which is too small to refute it. That verifier counts unread records as missing |
| Q-12 with a copied witness, or `quorum trust` on the copy | Reproduced, 2 of 2 each |
| A new kafkajs send that equals a failed one | Reproduced: [T-37](../bugs/transactions/T-037-kafkajs-reused-sequence.md) |
| A refused decompression makes kafkajs lose records | Reproduced: [T-404](../bugs/transactions/T-404-kafkajs-retries-refused-decompression.md) |
| Redelivered share records, and missing dead letters | Reproduced with stock leaders only: [M-400](../bugs/migration/M-400-stock-share-leader.md) |
| UNKNOWN_TOPIC_OR_PARTITION for an existing topic (U-7) | Not reproduced in 1,304 deletions that were each sent once, under 16 faults |
| Metadata that returns to an earlier leader epoch (R-62) | Reproduced with the suspicion disabled, in 4 of 4 rounds; with defaults in 0 of 8 |
| Forgotten open transactions (D-48) | Reproduced, after a rollback and a second swap |
| UNKNOWN_SERVER_ERROR for share acknowledgements | The Java client makes that error itself, also on all-stock |
| Stock's sequence errors after a rollback | Stock's own behavior after any restart. Nothing is lost or repeated |
| The stated limits of R-55 and D-67 | Both reproduced. No acknowledged record is lost |
| A new topic vanished in one run with relays | An abandoned DeleteTopics that runs late gives that symptom. With unique names, none of 456 kept topics vanished |

## Not covered

Backup and restore, swaps with OAUTHBEARER or Kerberos, voter changes, network partitions at the limits, and the three scale failures.
