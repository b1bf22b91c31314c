# The baseline, and how it was measured

Tag `baseline` (0df05e5) is the first commit that ran the main job end to end. It is not an unoptimized system: the
design was built in from the start, and it already has two speed commits (80e3c84, 821db2b).

Three alternating runs on a 32-core AMD EPYC virtual machine, voters on 14 cores and the generator on 6, with the
`hollowmere` workload and shorter phases (steady 8 s, saturation 4 s, 6 bursts, one sample of each fault a run, at
200 changes/s). A parameter sweep used the other 12 cores, on tmpfs. Median (range), in milliseconds.

| Figure | Tuned stock | `baseline` | Ratio | 0adcb2e |
|---|---|---|---|---|
| Burst: probe propagation p99 | 666 (650-802) | 30 (29-39) | 22 | 39 (32-44) |
| Burst: probe commit p99 | 795 (765-875) | 22 (21-37) | 36 | 32 (26-33) |
| Burst: visible | 1,060 (1,004-1,130) | 578 (502-583) | 1.8 | 470 (448-526) |
| Burst: leader CPU, seconds | 5.1 (4.9-5.3) | 2.7 (2.6-2.9) | 1.9 | 2.6 (2.5-2.7) |
| Steady: commit p99 | 37 (35-39) | 9.1 (8.5-9.3) | 4.1 | 10.3 (8.7-10.5) |
| Steady: propagation p99 | 45 (41-47) | 12.1 (10.9-12.2) | 3.7 | 12.1 (12.0-13.6) |
| Saturation, changes/s | 18,712 (18,572-18,820) | 72,084 (60,616-72,819) | 3.9 | 71,994 (66,467-91,914) |
| Commit gap: leader killed | 3,419 (3,343-3,850) | 141 (128-145) | 24 | 148 (148-157) |
| Commit gap: leader stopped cleanly | 611 (409-1,584) | 120 (116-130) | 5.1 | 129 (96-136) |
| Leader RSS, MiB (stock: 6 GB heap, pre-touched) | 6,510 | 412 (410-421) | | 365 (322-376) |
| Restart until metadata is loaded | 3,591 (3,558-3,615) | 1,009 (934-1,070) | 3.6 | 990 (890-1,051) |
| Create 120,000 partitions | 2,295 (2,166-2,615) | 1,447 (1,429-1,564) | 1.6 | 1,569 (1,465-1,681) |

## What the measurements changed in the benchmark

- On 6 cores the generator's event loops lagged by 2 to 4 ms at p99, a third of Towline's steady latency. It now has
  8 observer and 4 request threads on 18 cores, for both systems. So part of the gain from this table to the one in
  docs/reference/performance.md is the generator's, and the two are not comparable.
- A wrong guess: that the 2 to 4 ms of steady commit latency was `fdatasync` or the fan-out. `fdatasync` takes 0.25 ms
  (p99 0.43), and with 10 brokers in place of 300 the p50 was still 2.2 ms (p99 6.0). Three voters on 2 shared cores
  gave 1.9 ms, which points at the cost of waking an idle virtual CPU at each thread hand-off. Four of those
  hand-offs are the generator's. This was not profiled.
- Each run gets a new generator JVM, so that the second system does not inherit compiled code.
- Under stock on 1 Gbit/s tunnels, observers found zeros where a batch header should be. The generator was not at fault:
  stock truncated its log during a `sendfile` (many-machines.md).
