# Promise check after the scale changes

An independent test ran build 60b27d as separate processes on a busy host, recorded what clients sent and received under random faults, and checked that history.
**It found no lost `acks=all` record, metadata change or committed offset, and no new wrong answer of a Towline node.** It found one outage.
It used the checker of [release 0.4.0](promise-check-0.4.0.md), extended by power losses and further rules, and relaxed no rule. It reviewed no commit or changed test.

## Runs

The 16 runs had 137 faults and 1.8 million operations. Those include 416,762 acknowledged records of the main producers and 10,219 committed transactions.
Most runs cut links with nftables, by dropping packets or rejecting them with a reset or ICMP. Power losses discarded unsynced ext4 writes.
*Lag* means that a broker's Fetch requests stall while it stops or returns, and its heartbeats pass. Stock is 4.4.0.

| Cluster | Faults | Count | Result |
|---|---|---|---|
| Relays, share and streams groups | Power losses, frozen disks, delayed requests | 8 | Pass |
| Relays, Java 2.8.2 | Rejected packets, random resets, lag | 7 | Pass |
| Relays, 390 partitions | Rejected packets, lag, pauses | 6 | Pass |
| Relays, Java 3.4.1 | Power losses that leave half-open connections | 9 | Pass |
| Relays, `acks=1` required to survive | Stops of one, several or all nodes; lag; moves | 13 | Pass; none of 14,946 records lost |
| Relays, SASL, 3 racks, balancer commands | Rack faults, packet loss, lag | 6 | Pass |
| Relays, 4 combined dynamic voters, short metadata retention | Restored volume, failed directory, lag | 7 | Pass |
| Small write-ahead log | Flipped bits and removed segments on one broker, power losses | 15 | Pass |
| Two directories, share groups | Power losses during shutdowns, full disks, flipped bits | 11 | Pass |
| 60 partitions | Staggered crashes and power losses, lost disks | 9 | Pass |
| Records of up to 400 kB, two directories | Power losses, failed directory, wiped disk | 8 | Pass |
| No ELR, `transaction.version` 1, Java 2.8.2 | 624 delayed requests, reboots, restored disk | 9 | Pass |
| Stock controllers, Java 3.7.2 | Rejected packets, random resets, lag | 9 | Pass |
| Mixed nodes, Java 3.4.1 | Rejected packets, lag, kill | 4 | Pass |
| Mixed nodes, Java 3.7.2 | Two rollbacks to stock, 155 delayed requests | 6 | Pass |
| Stock brokers | Kills, pauses, lag, quorum failovers | 10 | Failed one rule: 5 of 362 listings lacked groups, which [the guarantee](../../docs/reference/guarantees.md#records) allows for stock coordinators |

The checker reports these as notes, which fail no run:

- Stock nodes gave outdated answers, and stock brokers stored retries twice.
- `acks=1` records were lost in crashes, cuts and pauses, and at stock leaders. Only a sample was traced.
- 30 to 50% of the listings with Towline brokers had duplicates ([T-22](../bugs/transactions/T-022-inexact-listings.md)).
- librdkafka hung in five runs, as in T-46, and had one fatal sequence error after an abort, as in T-39.
- A Towline broker listed a decreasing start offset five times in one mixed run, which no promise forbids.

The older Java clients ran an idempotent producer, a group and an exactly-once copy, and in four runs admin calls and follower reads. All 35,201 records were stored and copied once.
Their only final error was OUT_OF_ORDER_SEQUENCE_NUMBER from a stock leader, which had kept the verification state of a Produce request that was delayed by 5 s.

## Find: a rejection of 1 s stops `acks=all` for 30 s

A firewall rejects the packets between a leader and both followers with a TCP reset, and the rule is removed after 1 s. The cluster has three brokers and default settings.

| Brokers | The next write after `reject` | After `drop`, the control |
|---|---|---|
| Towline | 29.5 and 29.6 s | 0.1 s |
| Stock | 29.8 s | 0.1 s |

By reading, the reset reaches only the leader, whose response was rejected. Each follower keeps a half-open connection, and `LeaderFetcher` waits for `FetchRequestParts.TIMEOUT_MS`, 30 s, on a poll of 500 ms.
The leader's heartbeats pass, so nothing replaces it. No guarantee bounds this delay. It is fixed as [R-1110](../bugs/replication/R-1110-half-open-connection.md).

## Not covered

- Two runs beside stock 3.9.1 gave no verdict, because the load needs a dead-letter config and KIP-848, which that cluster lacks. None had 4.0.2.
- No run drew a voter change or a swap from stock to Towline. None had TLS, a wrong clock, tiered storage or more than six brokers.
- The checker's planted violations were not run again, and the older clients' checks have none.
- librdkafka's `send_offsets_to_transaction` ended several times with a timeout, COORDINATOR_LOAD_IN_PROGRESS or COORDINATOR_NOT_AVAILABLE during a fault. That was not compared with stock.
