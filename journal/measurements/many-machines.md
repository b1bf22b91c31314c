# The runs on many machines

All machines were AMD EPYC virtual machines with 4 GiB a core. Their traffic passes through a user-space tunnel that uses
the machine's own cores, the round trip is about 3 ms, and processors differ by up to a factor of 2.

## Controller links at 1 Gbit/s

Five controllers of 4 cores, the generator on 8, `hollowmere.properties` with two bursts. Stock ran at the same time on a
second group of six machines: the link is the limit, and a stock run takes five minutes.

- **Tuned stock did not survive the load phase**, three times out of three. Its voters' fetches timed out behind observer
  traffic, it lost leadership and truncated its log, and an observer received zeros from a `sendfile` in progress. Our first
  guesses were the generator's buffer pool and the tunnel; stock's own log ("has been truncated during write") settled it.
  The stock figures therefore come from runs with the fetch and request timeouts raised to 30 s, which favors stock.
- Stock, three runs: burst visible 25 to 63 s, probe commit p99 6.6 to 11.6 s, propagation p99 20 to 61 s, and 3 to 18
  live brokers fenced per run.
- Towline at 7dacb5f, one run: 18.1 s, 164 ms and 586 ms, none fenced.
- Compression at first gave only 1.7x (10.5 s), because paced batches were too small to compress well. Letting a batch
  fill for up to 30 ms while brokers lag gave 3.4x (5.4 s).
- The first run found a bug that loopback had hidden. A voter's recovery probe left an observer session on its
  connection, and 30 s later the leader closed that connection as a stalled observer.
- A later run looked like a regression: 56 s to load instead of 37 s. We suspected the new fan-out threads and their round
  robin, but one thread was no better. The slow runs all had the same leader, whose machine could send only about
  600 Mbit/s; with leadership moved, the new build filled the link. Pin the leader before comparing builds.

## Rehearsal at 30 brokers

Brokers of 4 cores, three generators of 8, 12,000 partitions, 200-byte records, `acks=all`, three replicas.

| Records per request | Offered, records/s | Result |
|---|---|---|
| 1 | 50,000 | Held; p99 42 to 58 ms. The generators' single-threaded tunnels were 83% busy |
| 1 | 100,000 | Held, but p99 1.1 to 1.4 s |
| 1 | 200,000 | Queues of seconds. Every acknowledged record was still read back |
| 10 | 200,000 | Held; p99 74 ms on the generator inspected, through a rebalance and both kills |

The tunnel, not the broker, limits the packet rate: at 50,000 records/s a broker's machine spent about twice as much CPU
on the tunnel as on Towline. One record per request at full scale would have needed over 100 generators and more than one
machine per broker's traffic, so the full run uses 10 records per request. It says nothing about 2 million *requests* a second.

## Full scale

One run, at 2302e2c: 5 controllers of 4 cores, 300 brokers (270 of 3 cores, 30 of 4), 30 generators (27 of 6 cores, 3 of
8). It passed at the first attempt; docs/reference/performance.md has the figures. What it showed beyond them:

- A broker used 0.35 cores and 555 MiB for 6,700 records/s and 1,200 replicas; its tunnel used more than twice that CPU.
- The slowest second (1.0 s) came on one generator while nothing was being failed. We did not find its cause.
- After the leader's kill, two followers started the same election within 5 ms of each other. One still won it. From the
  kill until the new controller was active took 420 ms, against about 150 ms for the whole commit gap on one machine.
- The rebalance took 11 s, of which 10 s passed before the last request was acknowledged. It was sent through one broker
  as 25 requests of 1,000 moves.
