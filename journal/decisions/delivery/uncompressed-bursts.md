# Bursts and a returning zone without compression

## Problem

Simulated brokers count as stock, so they get no compression. The targets: with 300 of them, the probe p99 of 0df05e5 and the burst duration of
51e5617; with 1,000 brokers and 1.2 million partitions (`tenfold`), a burst four times as fast as stock's and a probe p99 of 850 ms while a zone
returns. **With default settings 81edb6a reached only the first duration, and [05c28719](#repeated-at-05c28719), on a contended host, none.**
The [admission rule](../controller/controller-admission.md) had raised that duration from 320 to 510 ms.

Figures are from otherwise idle 32-core AMD EPYC virtual machines, with five voters on 14 cores and the generator on 18. Each table is from
another machine. Times are in milliseconds, and a p99 is that of probes on the last broker.

## Rooflines

| Resource | 300 brokers, burst | 1,000 brokers, burst | The expansions of a returning zone |
|---|---|---|---|
| Records; bytes to all brokers | 50,000; 2 GB | 50,000; 6.5 GB | 1.2 million; about 58 GB |
| Controller thread, at the measured 4 to 7 µs a record | 200 | 330 | 5,000 |
| Seven fan-out threads at 0.45 ns a byte | 130 | 420 | 3,700 |
| Busiest thread of the generator | 150 to 230 | 230 to 350 | It submits them in 2,300 to 2,900 |

- **A probe in a burst** waits for a poll of the engine (5 ms), its commit, the round of replies in progress and its own. An ISR change also waits
  for its broker's previous AlterPartition. A burst of 250 ms keeps the controller thread 80% busy, so a shorter burst means longer queues.
  The leader has two collections of 5 ms in each burst, and every series of eight bursts had a sync of 25 to 55 ms.
- **A probe in a zone's return** waits behind its broker's expansions, either in the log or as the one AlterPartition in flight. The controller cannot
  know which broker has a probe waiting. So the p99 is about the time to process all expansions minus the time over which they arrive, 2 s, in any
  order of service. 850 ms needs both the engine and the fan-out below 3.5 s.

## Options for the burst

A throwaway build switched variants between series of eight bursts in one run. One series has about 450 probes, so its p99 varies by 15 ms.

| 300 brokers, one series unless a range is given | Duration | p99 |
|---|---|---|
| 0df05e5; 51e5617 | 542 to 559; 300 to 348 | 30 to 40; 46 to 60 |
| Completions wait for the next bulk batch (415eda6) | 498 to 534 | 47 to 59 |
| That with a delay of 10 ms | 305 | 57 |
| Completions in a poll of their own before each bulk operation | 289 | 48 |
| Completions wait only for the commit of the previous ones | 258 | 74 |
| **Completions do not wait** | 254 | 40 |
| That, with large replies counted once against the reply rate, and eight times the bytes in flight | 275 | 33 |
| That, with two bulk batches always in flight | 226 | 52 |
| That, with a young generation of 4 GiB | 230 | 43 |

The rows below the second also deferred snapshots until the log was quiet, which by itself had no clear effect in later series. Promoting objects at
their first collection changed nothing.

- **Completions wait for a bulk batch only if it is compressed**, which is where sharing it saves bytes. Otherwise they wait for the window of
  unapplied writes alone. That window now also takes the fetched offset, or heartbeats would reveal a slow link too late. By itself: 234 and 247 ms
  at a p99 of 61 and 49, beside 282 and 291 at 51 and 57 for 51e5617. It was not timed on real stock brokers here.
- **Completions still time the round trip** of the fetched window, as they did in its batches. A bulk batch's own round trip includes its transfer, and
  kept two or three batches in flight. With these samples a burst took 315 and 343 ms, and the probes' median fell from 24 to 14 ms. The p99 gained
  less than these series suggested (39 and 62). Switching the samples off within a run showed nothing, probably because the minimum outlives the switch.
- **A large reply counts twice** against the reply rate, not four times. With 300 brokers the medians were 25 and 23 instead of 28 and 25. With 1,000,
  a round may take 14 instead of 29 ms. Counting it once cost 15% more CPU for no clear gain.
- **Not built: a window that depends on the broker count, or on a threshold of the round trip.** 300 brokers need one batch in flight and 1,000 need
  several, so either would have served both shapes. Its constants would have been fitted to loopback, as the former pacer's were.

With 1,000 brokers, copying instead of `sendfile` took 714 instead of 439 ms, and 12 fan-out threads gained nothing over 7.

## Options for the zone

The phase has three parts: fencing 333 brokers, their catch-up, and their ISR expansions. One run each; p99 of the probes in each part:

| Variant | Fencing | Catch-up | Expansions |
|---|---|---|---|
| 51e5617 | 201 | 1,213 | 3,748 |
| 1109122 | 213 | 1,752 | 2,830 |
| Paced fencing, and a bulk delay of 150 ms | 201 | 1,760 | 2,836 |
| Expansions as small changes | 178 | 1,821 | 2,001 |
| **Registrations one at a time, no scan at unfencing, completions as above** | 105 | 809 | 2,118 |
| That with replies of at most 300 KiB | 211 | 148 | 2,826 |
| That with compression and unpaced expansions | 133 | 353 | 2,497 |
| That with 12 fan-out threads and unpaced expansions | 103 | 306 | 2,492 |

- A wrong guess: that unpaced fencing builds the backlog. It proceeds at about the rate of delivery.
- The catch-up stalled in the engine, not in the fan-out. Each registration and each unfencing visited the broker's 3,600 partitions at the highest
  priority. A poll now executes one registration, and an unfencing visits nothing unless a partition is leaderless. The registration's visit stays: it
  removes a broker that may have lost records from every ISR.
- Another wrong guess: that bytes limit the expansions. Compression gained nothing. The controller thread works 12 s of the phase's 15, and the
  fan-out threads 70 s. In a burst's profile its samples are spread over the image's lookups and path copies, none above 10%.

Next to try: validate large AlterPartition requests on several threads against the immutable image, and unfence a returning zone gradually, so that
real brokers' expansions arrive no faster than they are executed. This generator would not show the second, because it waits for the whole zone.

## Result

Three alternating runs with unchanged generators, as median (range). In the first round the host delayed 0df05e5 and 51e5617, which set their maxima.

| 300 brokers | 0df05e5 | 51e5617 | 81edb6a |
|---|---|---|---|
| Burst | 522 (484–795) | 320 (295–413) | 332 (279–336) |
| Its p99 | 28 (25–70) | 51 (49–65) | 52 (46–58) |
| Steady commit p99 | 7.0 (6.7–7.7) | 7.3 (6.6–7.5) | 6.5 (5.4–7.1) |
| Changes a second, thousands | 74 (63–85) | 79 (75–84) | 84 (83–88) |

| 1,000 brokers in three racks | Tuned stock | 51e5617 | 81edb6a | With a delay of 40 ms and 256 MiB in flight |
|---|---|---|---|---|
| Burst | 1,845 (1,662–1,890) | 454 (415–591) | 586 (584–703) | 406 (394–412) |
| Its p99 | 1,356 (1,230–1,418) | 120 (95–156) | 71 (63–76) | 187 (145–188) |
| Its leader CPU, s | 10.3 | 3.4 | 4.8 | 3.5 |
| Zone: p99 | Not run | 2,082 (1,835–2,529) | 1,787 (1,654–1,906) | |
| Zone: until the leaders have moved | | 4,503 (3,983–4,689) | 5,051 (4,806–5,256) | |

At this size the default takes 29% longer than 51e5617 for a p99 that is 41% lower. Fencing the zone is 12% slower; the cause was not found. The target
of 850 ms is a twentieth of 17 s at 51e5617, a figure that these machines did not reproduce.

## Repeated at 05c28719

Since 81edb6a the JVM lost `UseTransparentHugePages` (419f6e51), large replies got more bytes in flight (3f6c45bf), and completions are batched for
slow brokers. Three alternating runs, in order, with the median in bold. All passed their checks, without an election in a measured phase.

The host was contended. In the first round, the virtual CPUs waited 1,245 s for it during the 235 s of 51e5617 and stock. The other five groups of runs
waited 52 to 171 s in 106 to 185 s.

| Figure | Tuned stock | 51e5617 | 05c28719 |
|---|---|---|---|
| Yardstick, 300 brokers: burst | Not run | 1,200, **355**, 338 | 497, 414, **429** |
| Its p99 | | 213, **108**, 50 | 82, 55, **60** |
| Its leader CPU, s | | 4.1, **2.0**, 1.9 | 2.8, 2.4, **2.6** |
| 1,000 brokers: burst | 3,255, **2,216**, 2,123 | 785, 545, **582** | 933, **807**, 716 |
| Its p99 | 2,202, **1,648**, 1,217 | 148, 102, **144** | 123, **79**, 72 |
| Its leader CPU, s | 14.5, **13.3**, 11.9 | 4.8, 4.0, **4.1** | 7.2, **6.5**, 5.7 |
| Zone: p99 | Not run | **2,623**, 2,875, 2,333 | 3,828, 3,226, **3,809** |
| Zone: until the leaders have moved | | 6,079, **6,045**, 5,653 | 8,270, **7,819**, 7,657 |

Relative to 51e5617 on the same machine, the burst went from 1.04 at 81edb6a to 1.21 with 300 brokers, and from 1.29 to 1.39 with 1,000. The zone's p99
went from 0.86 to 1.45. The yardstick's p99 at 51e5617 varies too much to show a difference. 0df05e5 was not run again.

```sh
bench/quorum-load bench/workloads/tenfold.properties OUTPUT rack.count=3 server.cpus=0-13 generator.cpus=14-31 \
  systems=towline phases=warmup,burst,zone_failure
```

The generator of 05c28719 drove all three systems, stock without `zone_failure`. The yardstick ran its `hollowmere` workload on the same cores, with
`phases=warmup,burst` and its default 4 observer and 2 request threads.

**A wrong guess: that huge pages explain the zone's p99.** On another, uncontended host (1 to 2 s of waiting a run), 05c28719 ran alternately with and
without them. Only the time until the leaders have moved has disjoint ranges. Neither stock nor 51e5617 ran there, so it is unknown how much of the
bursts' difference above is due to contention. The cause of the zone's higher p99 was not found.

| 05c28719 | Default | `-XX:+UseTransparentHugePages` |
|---|---|---|
| Yardstick: burst | 279 (258–285) | 296 (280–309) |
| Its p99 | 39 (39–47) | 49 (39–52) |
| 1,000 brokers: burst | 544 (524–676) | 520 (497–552) |
| Its p99 | 67 (66–68) | 59 (48–70) |
| Zone: p99 | 3,119 (3,109–3,475) | 3,080 (2,570–3,305) |
| Zone: until the leaders have moved | 5,389 (5,368–6,049) | 5,201 (4,544–5,355) |
