# What the fixes of losses and wrong answers cost

Release 0.4.0 (b64af27d) and 3f6f1356 alternated three times on one machine with 32 cores. The host was overloaded during the first pair, so that pair is listed separately.
Later corrections, such as exemptions by topic, were not timed. Times are in milliseconds.

The main job had 3 controllers, 18 brokers, 36 topics and three rebalances of 3,000 moves under producers. No acknowledged record was missing.
The small writes are `bench/data-load bench/workloads/data-small.properties OUTPUT systems=towline producer.counts=400 warmup.seconds=15`.

| | 0.4.0 | 3f6f1356 | 0.4.0, first pair | 3f6f1356, first pair |
|---|---|---|---|---|
| Rebalance, median (range) | 602 (400-773) | 730 (402-943) | 3,185 (1,857-3,985) | 792 (714-1,078) |
| Probe on the last broker, p99 | 120 (76-207) | 121 (54-175) | 834 (803-840) | 246 (146-440) |
| Small writes, p50 | 4.18, 4.19 | 4.20, 4.16 | 54.2 | 5.18 |
| Small writes, p99 | 13.2, 12.8 | 15.9, 11.6 | 719 | 25.9 |
| Brokers' CPU for each record, in microseconds | 214, 217 | 216, 208 | 200 | 247 |

Small writes and the probe are unchanged. The rebalance's median is 21% longer in six samples each, with overlapping ranges, so a cost is likely but not shown.
Candidates are the [matched epoch](../decisions/controller/matched-epoch.md), which adds a write-ahead log entry for each replica and election, and the two further thread hand-offs of a forwarded request. Neither was timed alone. Those hand-offs [later proved too short](../decisions/delivery/rebalance-path.md#where-the-time-goes) to explain it, and are removed.
Failover gaps, preferred elections and share groups were not timed.

## After the work on speed and scale

Release 0.4.0 and 86fb16757 alternated three times on an idle machine, with the same workloads and shorter warm-ups. No acknowledged record was missing. The rebalance's figures are the median (range) of nine.

| | 0.4.0 | 86fb16757 |
|---|---|---|
| Rebalance | 463 (321-568) | 495 (356-673) |
| Probe on the last broker, p99 | 97 (85-156) | **152** (70-210) |
| Produce p99 | 159 (72-263) | **233** (164-362) |
| Small writes, p50 | 4.24, 4.18, 4.18 | 4.23, 4.21, 4.20 |
| Brokers' CPU for each record, in microseconds | 216, 216, 212 | 231, 220, 220 |

**Both p99s are about half as long again on 18 brokers.** The ranges overlap, but the produce p99 was worse in every pair. On [306 brokers](rebalance-at-306-brokers.md), neither differed beyond the noise.

The changes of admission are the likely cause. A variant paced by the 90th percentile again, against 4fdbf466f, and let no request pass the completions, against cef1abd24. Each cell has three clusters' medians, in the order of the runs.
The host was contended, most of all in the first round, and the two changes were not separated.

| | 4f091752, before both | a011c3bba | The variant |
|---|---|---|---|
| Rebalance | 507, 421, 376 | 872, 433, 404 | 665, 419, 466 |
| Probe on the last broker, p99 | 140, 128, 135 | 210, 230, 133 | 167, 79, 93 |
| Produce p99 | 159, 168, 137 | 441, 256, 221 | 196, 136, 223 |

Two further comparisons separated them. The produce p99 was 264, 225, 229 and 180 without 4fdbf466f, and 405, 396, 245 and 316 with it but without cef1abd24, on a contended host. So 6750620fc paces by the 90th percentile again.

| Each cluster's median, in the order of the runs | Rebalance | Probe on the last broker, p99 | Produce p99 |
|---|---|---|---|
| 0.4.0, five rebalances each; the first pair was contended | 615, 497, 414, 393 | 164, 146, 132, 98 | 213, 167, 164, 141 |
| 6750620fc, alternating with it | 740, 379, 442, 494 | 259, 68, 126, 125 | 284, 108, 224, 178 |
| 6750620fc, nine rebalances each | 472, 361, 385, 341, 391 | 145, 105, 88, 81, 76 | 239, 144, 168, 125, 195 |
| That without cef1abd24, alternating with it | 409, 376, 334, 369, 385 | 102, 143, 73, 79, 107 | 170, 200, 161, 132, 178 |

The last broker's p99 is 0.4.0's again. The produce p99 was worse in three of four pairs, but the ranges overlap, and the next five clusters had 0.4.0's median. cef1abd24 has neither a cost nor a gain at this size.

## After the fixes of K14 to K22

fa8f53d80 and a03350eb8 alternated three times, with seven rebalances in each cluster. The host was contended in fa8f53d80's first two runs. No acknowledged record was missing, and no cost shows.
[D-310](../bugs/storage/D-310-damage-after-verification.md) has the one measured cost, in reads from segments.

| Each cluster's median | fa8f53d80 | a03350eb8 |
|---|---|---|
| Rebalance | 623, 483, 374 | 401, 394, 367 |
| Probe on the last broker, p99 | 217, 156, 85 | 145, 150, 108 |
| Produce p99 | 282, 303, 191 | 224, 207, 172 |

Release 0.4.0 and 84e7b1f77 then alternated three times, with the small writes too. They do not differ beyond the noise, except that the longest small write was longer in each pair.

| Each cluster's median | 0.4.0 | 84e7b1f77 |
|---|---|---|
| Rebalance | 402, 345, 354 | 403, 298, 391 |
| Probe on the last broker, p99 | 111, 97, 65 | 103, 85, 110 |
| Produce p99 | 183, 145, 125 | 169, 118, 172 |
| Small writes, p50 | 4.49, 4.18, 4.16 | 4.29, 4.16, 4.17 |
| Small writes, p99 | 15.3, 11.2, 13.5 | 17.2, 12.3, 13.2 |
| Small writes, longest | 36, 22, 23 | 48, 36, 30 |
| Brokers' CPU for each record, in microseconds | 242, 216, 212 | 234, 209, 219 |
