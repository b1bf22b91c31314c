# The speed gaps of early builds

These figures predate [serial-executor.md](../decisions/platform/serial-executor.md), which removed the inline paths and the scheduling policies, and
[uncompressed-bursts.md](../decisions/delivery/uncompressed-bursts.md). [speed-gaps.md](../open/speed-gaps.md) has today's gaps.

| Gap | Floor | Profile | Tried | What to try next |
|---|---|---|---|---|
| Steady commit p99 is about 5 ms, target 3.0, and propagation 8.3, target 6.8. Without the witness's sync in each commit they are 3.9 and 7.5 | 1.6 ms at p50, and 2.8 ms for a change that waits for another's round | commit-latency.md: two syncs in sequence, threads that wake together and share a processor, the JIT compiler, one collection every 1.9 s | Five hand-offs removed, short slices, shared replies, yielding, pinning, polling, two followers at a time, ZGC, `O_DIRECT`, `O_DSYNC`, `msync`. Without the second sync, `real_time` scheduling gave 3.0 and 6.6 ms, but needs a privilege | Processors reserved for the compiler, with yielding (3.2 and 6.9 ms without the second sync); a file system whose `fdatasync` skips the inode |
| Burst leader CPU is 3.2x and 2.8x in two series, target 3x | 0.85 s with a copy (observer-fan-out.md) | Fan-out 55%, network 13%, controller 10%, Raft 6% | `sendfile`, io_uring, corking, reply rates, thread counts. A linger, and overlapping commit and delivery (controller-bulk-pacing.md) | |
| Burst probe commit p99 is 16x and 19x, target 20x; it was 22x at 8fa23bf | | Not profiled. The witness's sync and larger bulk rounds came in between | controller-bulk-pacing.md | Time each of the two alone |
| At ten times the scale a burst is 2.1x and its CPU 1.9x, target 3x | 480 ms and 2.9 s with a copy | burst-fan-out-cost.md: the cost is per reply | Fewer, larger rounds: 862 to 445 ms and 5.4 to 3.5 s with 1,000 brokers and 120,000 partitions, without stock beside it. More threads gained nothing. One pair at cabde00 gave 2.5x (2,878 to 1,141 ms) and 2.1x (15.1 to 7.2 s), with a propagation p99 of 1,999 and 204 ms | Three runs beside stock. A shorter average of the send rate gained another 10% |
| At 1 Gbit/s over a path that drops packets, a burst takes 1.5 times plain TCP's time, target 1.25, and propagation is 19.7x, target 20x. A clean link meets both | Bytes / bandwidth | limited-link.md: a standing queue of 25 to 40 ms, and 3 to 14% retransmitted | Limits of 1 to 8 MiB, a shared limit, one thread, no `sendfile`, CUBIC, not counting overtaken replies | Find why a plain sender with the same bytes in flight gets more from that path |
| Bursts with TLS are 1.1x, target 2x | 1.2 s of CPU for the bytes; the generator needs 340 ms or more | burst-fan-out-cost.md: the cipher is 5%, and most is per reply | One buffer for each flush, and fewer, larger rounds: 885 to 630 ms and 4.9 to 3.6 s, without stock beside it, at a longer probe delay. More threads gained nothing | Measure it beside stock. The same shorter average; BoringSSL |
| Creating partitions was 2.0x, and 1.8x at ten times the scale | Copying 4.2 GB and 143 GB through sockets | controller-bulk-pacing.md: half compilation at the smaller scale, copying at the larger | Overlapping commit and delivery gained 1.1x and 1.2x, without stock beside it | Compression; timing it on warm JVMs |
| A burst was 1.4x with three stock voters, and 1.9x on two cores | 1 s on two cores, in a model | Neither was profiled | The overlap gained 1.2x in the mixed quorum, in one run. On two cores the noise exceeded its effect | Fewer batches for stock voters |
| With 30 ms between voters, steady commit p99 is 1.9x and saturation 1.5x | Two round trips for a commit, while all voters fetch in phase | commit-latency.md | | Voters that fetch in opposite phases |
| Snapshot load and the codecs are 1.0 to 2.3x | | metadata-image.md, generated-codecs.md | An appending index, in-place tries | Decode on several threads |

## Runs on an overloaded machine

These runs of abe5fc3 overlapped a full test run by mistake, with 15 to 194 runnable threads on 32 cores. All passed their checks. The
load varied too much for ratios, but Towline's `tenfold` bursts need a run on idle cores. Each cell is stock → Towline, in milliseconds.

| Workload | Burst: propagation p99 | Burst: visible | Steady: commit p99 |
|---|---|---|---|
| `tenfold`, first pair | 2,109 → 1,127 | 3,307 → 9,342 | 97 → 96 |
| `tenfold`, second pair | 3,531 → 553 | 5,759 → 3,262 | 178 → 59 |
| `tls` | 1,362 → 242 | 2,070 → 995 | 124 → 26 |
| `round-trip-30ms` | 2,241 → 445 | 3,444 → 1,672 | 278 → 93 |

Shortly before abe5fc3, one pair each on an idle machine gave 786 → 127 and 1,357 → 682 for the first two columns of `tls`, and
702 → 172 and 1,256 → 459 for `round-trip-30ms`. `data-large` with a 10 s step produced 777 → 479 MiB/s, 0.62 of stock's rate.
