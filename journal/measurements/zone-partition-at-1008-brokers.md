# A zone's partition, restart and power loss at 1,008 brokers, with transactions

## Questions

The [earlier runs](zone-loss-at-1008-brokers.md) left these, which one machine cannot answer:

1. Does a zone's network partition heal without an exit, a second election or an operator?
2. Do transactions and both group protocols stay exact through a zone's failures?
3. Does a rack restart as documented, now that Q-800 is fixed? How long does a return take without Q-801?
4. What does pacing by the 90th percentile do to a rebalance at this size?

## Method

One cluster ran 05e218de2 on the earlier runs' layout: 168 machines with six brokers each, five controllers, 1.2 million partitions and 301 producers. It had three rebalances and then three failures in turn.
Beside them, 40 and later 20 transactional Java producers wrote five records at a time to 600 partitions, and aborted a tenth. A classic and a KIP-848 group of eight `read_committed` consumers each read them.
Those clients had the [timeouts for a silent rack](../../docs/operations/slow-brokers.md#a-whole-rack).

**The nodes' logs and the producers' latencies were lost:** they exceeded the limit of the fetch, and the machines were released before that was noticed.
The figures are from the leader's metrics, read every 4 s, and from the clients' summaries. Each failure ran once.

## Results

| | Zone `a` is cut off for 40 s | Rack `b` gets SIGTERM, and starts after 16 s | Zone `b` loses power, and starts after 23 s |
|---|---|---|---|
| It has the quorum's leader | Yes. Clients reach both sides | Its brokers only | Yes |
| Elections | 1 | 0 | 1 |
| It has left every ISR | Within 16 s | Within 18 s | Within 16 s |
| Longest transaction | Not recorded | 12.7 s | 8.7 s |
| Longest delay to a consumer | Not recorded | 13.4 s | 9.7 s |
| Half of the ISRs are full, after the heal or start | 13 s | 23 s | 21 s |
| 98% are full | 23 s | 69 s | 85 s |

No node exited, no partition was offline in any reading, and no operator acted. All 10,412,512 acknowledged records of the seven generators were read back, and no send had failed.
Both groups read the same offsets: every record of 32,174 committed transactions, and none of an aborted one.

The rebalances took 3,260 (2,773–3,668) ms, with an acknowledged p99 of 210 ms and a last broker's p99 of 1,314. Pacing by the median took 3.6 s on other machines, so it has shown no gain here either.

- **Late brokers decide a return.** Three in four were unfenced within 30 s, and the last two were still fenced after 90 s. Without the logs, neither their cause nor the effect of Q-801's fix is known.
- **The ISRs were never all full after the first failure.** Between 28 and 300 stayed incomplete. In one sample, the missing brokers were those of five machines in two zones.
- **`safe-to-stop --rack` therefore refused four times in 2 minutes,** and took 24 to 31 s each time. The last refusal named 3,664 partitions, about one broker's. The rack was stopped despite it, so the restart was not the documented one. Up to 36 partitions were then below their minimum ISR, for under 18 s.
- All transactions stalled twice for over a minute. The test's process had used its 20,000 descriptors, since each Java producer keeps a connection to every leader that it has written to. The 71 transactions of unknown outcome were atomic. That did not recur with 20 producers.
