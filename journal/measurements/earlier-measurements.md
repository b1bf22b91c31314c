# Measurements up to 51e5617

These describe earlier builds and their defaults. [performance.md](../../docs/reference/performance.md) has the current figures.

Towline with default settings beside Apache Kafka 4.4.0, on the same cores, alternately. Stock controllers have the best
tuning found (10 ms of linger, 8 network threads, a pre-touched 6 GB heap); stock brokers have their defaults. Ratios are
in Towline's favor. [The benchmark page](../../bench/README.md) defines each figure and lists the checks that every run makes.

Hardware, unless stated: one AMD EPYC virtual machine with 32 cores and 125 GB, Linux, Temurin 25, loopback networking,
and a virtual disk whose `fdatasync` takes 0.25 ms (p99 0.43 ms).

Each section names its commit. **Commits 35da4a5, b210653 and 8fa23bf predate the witness's sync in each commit and the present pacing of
bursts**, so their figures do not describe today's defaults.

## The metadata path

5 voters, 300 simulated brokers, 120,000 partitions, at commit abe5fc3, with logs and witnesses on one disk. Median (best to worst) of three
alternating runs on an otherwise idle machine, in milliseconds. A burst is a rebalance of 50,000 records; probes are small changes, 200 a
second. Every run passed its checks.

![Latency percentiles of stock and Towline, in steady state and during a burst](latency.svg)

| Figure | Stock | Towline | Ratio | Target | Met |
|---|---|---|---|---|---|
| **Burst: probe on the last broker, p99** | 629 (547–634) | 51 (39–56) | 12 | 10 | yes |
| Burst: all of it on the last broker | 1,093 (932–1,114) | 267 (258–294) | 4.1 | 3 | yes |
| Burst: leader CPU, seconds | 5.0 (4.3–5.3) | 1.6 (1.6–1.8) | 3.2 | 3 | here, but **not below** |
| Burst: probe commit p99 | 725 (657–743) | 44 (36–46) | 16 | 20 | **no** |
| Steady: commit p99 | 32 (32–35) | 4.8 (4.7–4.9) | 6.6 | 10 | **no** |
| Steady: on the last broker, p99 | 39 (37–42) | 8.0 (7.7–8.9) | 4.8 | 5 | **no** |
| Saturation, changes/s | 20,807 (22,031–19,884) | 97,456 (105,530–96,264) | 4.7 | 3 | yes |
| Create 120,000 partitions | 2,074 (2,025–2,139) | 861 (841–894) | 2.4 | | |
| 300 observers fetch the snapshot: probe commit p99 | 56 (49–71) | 12 (11–13) | 4.7 | within 3x of steady | yes, 2.4x |
| The same: until the last has caught up | 1,285 (700–1,373) | 444 (424–456) | 2.9 | | |
| Leader RSS after all of these, MiB | 6,517 (6,509–6,523) | 571 (570–581) | | under 600 | yes |
| Restart until metadata is loaded | 3,274 (3,177–3,556) | 789 (738–796) | 4.1 | 3 | yes |
| Commit gap at peak load, leader killed, 12 samples | 2,295 (2,160–3,499) | 140 (91–168) | 16 | 10 | yes |
| The same, leader stopped cleanly | 484 (364–2,230) | 76 (40–132) | 6.3 | 5 | yes |

- With `towline.quorum.witness.sync.always=false`, the steady p99 is 4.1 (3.5–4.4) to commit and 7.4 (6.6–7.4) to the last broker.
- Commit gaps include the generator's 50 ms retry backoff. Stock's RSS is its pre-touched heap, not its need.
- The generator's busiest thread needs 140 ms of CPU for a burst. For both systems, its threads that time changes run in `SCHED_FIFO`,
  and so do its observer threads in the steady phase. The latter lowered Towline's propagation p99 from 9.7 to 7.5 ms with no change to the server.
- [The journal](early-speed-gaps.md) has the floor, the profile and the designs tried for each missed target.

```sh
bench/quorum-load bench/workloads/hollowmere.properties target/main repetitions=3 server.cpus=0-13 generator.cpus=14-31 \
  phases=warmup,steady,saturation,burst,snapshot_storm,footprint,failover warmup.saturation.s=4 warmup.steady.s=3 \
  saturation.duration.s=4 burst.interval.ms=400 failover.faults=kill_leader,terminate_leader failover.count=4 failover.settle.ms=300
bench/plot-latency target/main/summary.csv > latency.svg
```

The README quotes three more alternating runs at cabde00, with `phases=warmup,burst,failover failover.faults=kill_leader`:

| Figure | Stock | Towline | Ratio | Target | Met |
|---|---|---|---|---|---|
| **Burst: probe on the last broker, p99** | 574 (572–613) | 52 (47–55) | 11 | 10 | yes |
| Burst: all of it on the last broker | 996 (990–1,031) | 291 (280–303) | 3.4 | 3 | yes |
| Burst: leader CPU, seconds | 4.7 (4.6–4.9) | 1.7 (1.7–1.7) | 2.8 | 3 | **no** |
| Burst: probe commit p99 | 681 (666–732) | 36 (33–52) | 19 | 20 | **no** |
| Commit gap at peak load, leader killed, 12 samples | 2,222 (2,148–3,427) | 132 (77–151) | 17 | 10 | yes |

### Real brokers

Three alternating runs, with the voters on 10 cores, their logs on tmpfs, and commit 35da4a5. The last column is 8fa23bf with the voters on 8
cores, a shared disk and all other cores busy, in one run.

| Figure | Stock | Towline | Ratio | Target | Ratio on a busy machine |
|---|---|---|---|---|---|
| Leader paused for 8 s: commit gap through a real broker | 8,109 (8,081–8,110) | 621 (619–627) | 13 | 3 | 13 |
| A change until a real broker's Metadata response shows it, p99 | 43 (37–47) | 11 (8.8–11) | 4.1 | | 1.7 |
| A real broker 3 million records behind: start until it serves | 4,147 (3,974–4,337) | 1,034 (986–1,345) | 4.0 | 2 | 3.3 |

Stock's gap under a paused leader is the length of the pause. The real
broker holds no replicas; [the journal](../decisions/controller/admin-through-brokers.md) times admin calls through brokers that do.

```sh
bench/quorum-load bench/workloads/hollowmere.properties /dev/shm/faults repetitions=3 server.cpus=16-25 generator.cpus=26-31 \
  observer.thread.count=4 request.thread.count=2 phases=failover,real_broker failover.faults=kill_leader,terminate_leader \
  failover.count=4 failover.settle.ms=300 real_broker.change.count=100
```

**Sustained load.** At 8fa23bf, with five voters on 5 cores, 31 minutes of alternating saturation and bursts caused no election, and
the largest RSS at the end was 586 MiB (peak 609). Once the generator itself stalled for 11 s and sent no heartbeats, so its brokers were fenced.

## Controller links at 1 Gbit/s

Five controllers of 4 cores and the generator on 8, each on its own AMD EPYC virtual machine, behind user-space tunnels with a 3 ms round
trip, at abe5fc3. Median (range) of three alternating runs of two bursts. Every run started under the same leader and passed its checks.
Stock had its fetch and request timeouts raised to 30 s, because otherwise it loses its leader and fails the log check. In its third run,
leadership still moved before the bursts, to a machine with an equally fast link. Speeds vary between such machines and between runs.

Plain TCP from the leader carried 1,001 Mbit/s before the runs and 927 after them. A burst and the probes during it are 2,100 MiB, which
need 17.6 s at 1 Gbit/s; the burst alone needs 15.7 s.

| Figure | Stock | Towline | With compression | Target |
|---|---|---|---|---|
| Burst: probe propagation p99, ms | 19,399 (17,367–21,414) | 643 (602–650): 30x | 773 (600–992) | 20x: met |
| Burst: probe commit p99, ms | 14,828 (12,182–17,187) | 87 (69–116): 170x | 398 (347–476) | 20x: met |
| Burst: visible, s | 24.5 (20.8–30.5) | 18.0 (17.8–18.1): 1.02x of the link's time | 5.4 (5.2–5.9): 3.3x faster | Within 1.25x, and 3x with compression: met |
| Live brokers fenced in a run | 2 to 8 | 0 | 0 | |

**A congested path misses two of these targets**, at 08e3e1c. From four of ten other machines, the network dropped packets before the link was
full. With one of them as the leader, plain TCP carried 874 to 947 Mbit/s. [The journal](../decisions/delivery/limited-link.md) has the designs tried.

| Figure | Stock | Towline | With compression, one run |
|---|---|---|---|
| Burst: probe propagation p99, ms | 26,837 (22,905–28,557) | 1,359 (1,199–1,383): **19.7x** | 670 |
| Burst: probe commit p99, ms | 5,476 (4,887–10,797) | 170 (128–257): 32x | 280 |
| Burst: visible, s | 29.1 (24.5–36.0) | 29.4 (27.6–31.1): **1.5x** of plain TCP's time | 6.9; 7.8 |

```sh
bench/quorum-load bench/workloads/hollowmere.properties out systems=towline attach.voters=1@HOST:9093,... \
  observer.thread.count=4 request.thread.count=2 phases=burst burst.count=2 wait.timeout.s=400
```

## Ten times the scale

1,000 brokers and 1.2 million partitions, at 8fa23bf, in three alternating runs on the busy machine. The target is 3x on each burst and
steady figure.

| Figure | Stock | Towline | Ratio |
|---|---|---|---|
| Burst: probe propagation p99, ms | 1,491 (1,409–2,031) | 102 (88–106) | 15 |
| Burst: probe commit p99, ms | 1,654 (1,464–1,858) | 60 (53–73) | 27 |
| Burst: visible, ms | 2,483 (2,211–2,514) | 1,160 (1,088–1,307) | **2.1** |
| Burst: leader CPU, s | 14.2 (13.9–15.1) | 7.7 (7.4–8.0) | **1.9** |
| Steady: commit p99; propagation p99, ms | 111 (108–117); 159 (153–162) | 11 (10–14); 32 (31–33) | 10; 5.0 |
| Create the partitions, s | 32.1 (31.9–32.7) | 17.5 (17.4–17.5) | **1.8** |
| Restart until loaded, s | 10.1 (8.6–10.1) | 2.6 (2.5–2.7) | 3.8 |
| Leader RSS, MiB | 6,515 | 1,008 (1,008–1,035) | |

```sh
bench/quorum-load bench/workloads/tenfold.properties target/tenfold repetitions=3 server.cpus=0-13 generator.cpus=14-23 \
  observer.thread.count=6 request.thread.count=3 phases=warmup,steady,burst,footprint warmup.saturation.s=3 warmup.steady.s=1 \
  warmup.burst.count=1 steady.duration.s=6 burst.count=4 burst.interval.ms=300
```

## Other shapes

Medians of three alternating runs at b210653, with voters on 10 cores and the generator on 6, while another of these workloads used the
other 16. Each cell is stock → Towline (Towline's worst run), in milliseconds.

| Workload | Burst: propagation p99 | Burst: commit p99 | Burst: visible | Burst: leader CPU, s | Steady: commit p99 | Steady: propagation p99 | Changes/s |
|---|---|---|---|---|---|---|---|
| `dense` | 463 → 29 (32) | 560 → 27 (28) | 857 → 169 (187) | 2.4 → 0.51 (0.55) | 25 → 3.9 (5.8) | 25 → 7.2 (7.4) | 22,647 → 121,222 (115,362) |
| `huge-topic` | 1,242 → 36 (36) | 1,391 → 18 (22) | 1,965 → 451 (511) | 6.6 → 2.1 (2.1) | 43 → 5.2 (5.2) | 51 → 11 (12) | 18,302 → 91,641 (88,020) |
| `mixed-stock-leader` | 600 → 583 (612) | 653 → 705 (743) | 1,024 → 1,076 (1,122) | 3.8 → 4.8 (5) | 30 → 33 (39) | 33 → 40 (46) | 19,635 → 19,684 (19,260) |
| `mixed-towline-leader` | 600 → 93 (96) | 653 → 35 (72) | 1,024 → 749 (831) | 3.8 → 2.3 (2.4) | 30 → 6 (7.3) | 33 → 11 (12) | 19,635 → 51,776 (48,009) |
| `round-trip-2ms` | 639 → 47 (48) | 728 → 29 (37) | 1,119 → 466 (492) | 4 → 2 (2) | 36 → 10 (11) | 42 → 14 (14) | 16,853 → 62,327 (61,537) |
| `round-trip-30ms` | 654 → 141 (141) | 726 → 124 (129) | 1,223 → 1,364 (1,380) | 4.6 → 2.5 (2.6) | 117 → 63 (68) | 121 → 66 (72) | 5,979 → 8,703 (8,621) |
| `throttled` | 48 → 31 (38) | 43 → 9.5 (10) | 227 → 55 (57) | 0.87 → 0.21 (0.22) |  |  |  |
| `tiny-topics` | 671 → 37 (43) | 862 → 16 (23) | 1,199 → 586 (598) | 4.4 → 2.4 (2.5) | 35 → 4.6 (5.8) | 41 → 14 (15) | 19,555 → 78,786 (73,341) |
| `tls` | 856 → 52 (54) | 863 → 20 (22) | 1,234 → 1,083 (1,166) | 6.7 → 5.6 (5.7) | 37 → 6 (6.5) | 44 → 14 (15) | 15,586 → 51,608 (48,554) |
| `two-cores` | 2,410 → 105 (113) | 2,775 → 18 (46) | 4,056 → 2,182 (2,186) | 5.1 → 2.1 (2.2) | 138 → 7 (7) | 178 → 25 (26) | 3,783 → 23,747 (21,457) |

A mixed quorum gains only while Towline leads. **Bursts gain little or nothing with TLS or with 30 ms between voters.**

| `zone-failure` | Stock | Towline, two runs |
|---|---|---|
| 100 brokers fail (about 120,000 records): lease expiry until new leaders are visible, ms | 2,542 | 397; 373 |
| Their return, until back in the ISRs, ms | 2,134 | 752; 797 |
| Propagation p99 of small changes meanwhile, ms | 1,486 | 241; 303 |
| One step of a rolling restart, ms | 11,325 | 2,208; 2,195 |

Towline's third run was ended by [a race in the benchmark's log check](../decisions/testing/benchmark-log-check.md), which is fixed.

```sh
bench/quorum-load bench/workloads/WORKLOAD.properties target/WORKLOAD server.cpus=0-9 generator.cpus=10-15 \
  observer.thread.count=4 request.thread.count=2 warmup.saturation.s=3 warmup.steady.s=1 warmup.burst.count=2 \
  steady.duration.s=5 saturation.duration.s=3 burst.interval.ms=200 burst.count=4
```

`two-cores` ran 3 bursts, and `throttled` ran 25.

## Brokers

3 brokers of 4 cores that share one disk, 3 replicas, `acks=all`, at commit 35da4a5. Towline syncs before it acknowledges; stock
does not. CPU is the brokers' user and system time. The metadata benchmark used the other 16 cores meanwhile. **Stock's figures
are few and noisy**, so every run is listed, and each ratio takes stock's best run and Towline's worst.

| Figure | Stock | Towline | Ratio | Target | Met |
|---|---|---|---|---|---|
| **Small requests** (200 bytes, 1,200 replicas a broker): CPU per record at 5,000 records/s, µs | 1,437; 1,490; 1,455 ¹ | 273; 279; 313; 297 ¹ | 4.6 | 3 | yes |
| Highest rate with p99 under 50 ms, records/s ² | 2,500; under 2,500; 4,968 ¹ | 39,947; 39,967; 40,009; 80,208 ¹ | 8 | 2 | yes |
| At 2,500 records/s: produce p99, ms | 31; 84 | 8.8; 9.6; 9.8 | 3.2 | 2 | yes |
| The same: produce-to-consume p99, ms | 32; 85 | 8.8; 9.5; 9.7 | 3.3 | 2 | yes |

¹ From an earlier run, at commit 728252e. ² The steps were coarse: Towline missed the next one, 80,000, with a p99 of 76 to 128 ms.
A third stock run failed while the generator set up its topics. Every Towline run read every record back.

```sh
taskset -c 12-15 bench/data-load bench/workloads/data-small.properties target/small 'broker.cpus=0-3;4-7;8-11' \
  step.seconds=4 step.warmup.seconds=2 producer.counts=50,100,800,1600,2000,2400
```

Stock's steps were `producer.counts=50,100,150,200,400`.

**Large batches** are limited by the disk, which all three replicas share. Three alternating runs on otherwise idle cores, with
the product code of commit 398fc5d, in MiB/s:

| Figure | Stock | Towline | Target |
|---|---|---|---|
| Produce | 507; 526; 650 | 315; 329; 331, which is **0.63 of stock's** | Stock's rate, or 80% of the disk's synced rate: met by the second |
| Synced to the disk, three replicas | | 945; 988; 992 | |
| The disk alone (`dd` of 4,000 MiB): one final sync; a sync every 4 MiB | | 525 to 1,173; 293 to 733 | |
| Consume | 670; 695; 743 | 908; 1,002; 1,165 | Stock's rate: met |

```sh
taskset -c 12-15 bench/data-load bench/workloads/data-large.properties target/large 'broker.cpus=0-3;4-7;8-11' step.seconds=5
```

**Failures and dense brokers**, at commit d3cc416: one run of each system on each of three virtual machines of 8 cores, which all
nodes and the generator shared. Every run that finished read every record back. The ratio is the worst among the machines.

| Figure | Stock | Towline | Ratio | Target |
|---|---|---|---|---|
| 1,200 replicas a broker, 1,250 records/s: longest produce gap, broker killed, ms | 9,691; 11,067; 10,093 | 97; 207; 93 | 53 | 5: met |
| The same, broker stopped cleanly, ms | 3,467; 3,416; 2,810 | 243; 331; 129 | 10 | 2: met |
| 7,000 replicas a broker ³: idle CPU, % of a core | failed; 26; 11 | 4.1; 3.5; 2.1 | 5.1 | 2: met |
| RSS, MiB | failed; 1,986; 2,466 | 465; 474; 459 | 4.2 | 2: met |
| Restart after `kill -9` until in sync, s | failed; 130; 62 | 7.7; 6.9; 3.2 | 19 | 2: met |

³ Stock could not carry the 5,000 records/s of this workload, so it restarted with a backlog. On one machine the generator
failed to set up its topics on stock.

```sh
bench/data-load bench/workloads/data-small.properties target/gaps producer.counts=25,50 faults=kill,stop warmup.seconds=30
bench/data-load bench/workloads/data-dense.properties target/dense
```

## Full scale on many machines

5 controllers, 300 brokers, 120,000 partitions with 3 replicas, and 40,020 idempotent producers with `acks=all`, each
writing 50 records/s of 200 bytes to 8 partitions chosen with skew. **Each request carried one batch of 10 records**, on
339,781 connections; 60 consumers followed the load. One run of 310 s at commit 2302e2c, with no stock run beside it.

| Figure | Result |
|---|---|
| Rate held | 2,001,132 records/s in 200,118 requests/s |
| Produce p50; p99; maximum | 12 ms; 51 ms; 1,001 ms (p50 and p99 are medians over the generators; the worst had 29 and 103 ms) |
| Produce-to-consume p99 | 57 ms (worst generator 132 ms) |
| Rebalance of 25,000 replicas (50,000 records) | Complete in 11.1 s; longest produce latency during it 713 ms |
| Leading controller killed | New controller active after 420 ms; no produce retry; no broker fenced |
| Broker killed | Longest produce latency 417 ms |
| Read back | All 686,437,070 acknowledged records, once and in order |

Every node had its own AMD EPYC virtual machine: controllers of 4 cores, brokers of 3 (30 of them 4), and 30 generators of 6
or 8. Traffic went through user-space tunnels with a 3 ms round trip. Those tunnels limit the packet rate: with one record
per request, 30 brokers held 50,000 records/s at a p99 of 58 ms and 100,000 at 1.4 s. That shape was not run on 300 brokers.
Each generator ran:

```sh
bench/data-load bench/workloads/data-small.properties out bootstrap.servers=HOST:9092 topic.prefix=UNIQUE \
  topic.count=40 producer.counts=1334 records.per.arrival=10 consumer.count=2 p99.limit.ms=1000 \
  warmup.seconds=30 step.seconds=310 start.epoch.ms=SHARED_TIME
```

The rebalance is the `rebalance` phase of `bench/fleet`.

## Not measured

- The fault, catch-up and snapshot phases of `tenfold` beside stock. Towline alone passed every phase once at fb7660a, with the voters on 9
  cores. 1,000 snapshot downloads took 25 s. The return of 333 failed brokers took 35 s, and the probes' p99 in that phase was 17 s.
- `tenfold`, the real broker and the other shapes on idle cores at a later commit than the one that each names.
  [The journal](early-speed-gaps.md#runs-on-an-overloaded-machine) has a few runs of abe5fc3 on an overloaded machine.
- The broker figures and the full-scale run at a later commit than the one that each names.
