# Speed targets that are still missed

Figures are in docs/performance.md.

| Gap | Floor | Profile | Tried | What to try next |
|---|---|---|---|---|
| Steady commit p99 is 8.4x, target 10x, and propagation 4.7x, target 5x (9.4x and 5.2x in another series) | 1.1 ms at p50; 2.9 ms at p99 with every wait for a processor removed | commit-latency.md: five syncs on one disk, run-queue waits, one collection every 1.4 s | Five hand-offs removed, short slices, yielding, processor sets, ZGC, `O_DIRECT`. `real_time` scheduling gave 2.9 ms, but needs a privilege | Less garbage for each observer's Fetch |
| Burst leader CPU is 2.6x, target 3x | 0.85 s with a copy (observer-fan-out.md) | Fan-out 55%, network 13%, controller 10%, Raft 6% | `sendfile`, io_uring, corking, reply rates, thread counts. A bulk delay of 8 ms gave 1.5 to 1.6 s, and a headline of 55 to 61 ms (controller-bulk-pacing.md) | Keep bulk work from queueing ahead of the commit, so that a longer delay costs the headline less |
| At ten times the scale a burst is 2.1x and its CPU 1.9x, target 3x; creating partitions is 1.8x | 480 ms and 2.9 s with a copy | The fan-out threads are 95% busy, mostly in the kernel | The same, and a delay that grows with the brokers | Fewer bytes: compression is built, and off by default |
| At 1 Gbit/s over a path that drops packets, a burst takes 1.5 times plain TCP's time, target 1.25, and propagation is 19.7x, target 20x. A clean link meets both | Bytes / bandwidth | limited-link.md: a standing queue of 25 to 40 ms, and 3 to 14% retransmitted | Limits of 1 to 8 MiB, a shared limit, one thread, no `sendfile`, CUBIC, not counting overtaken replies | Find why a plain sender with the same bytes in flight gets more from that path |
| Bursts with TLS or 30 ms between voters are 1.1x and 0.9x, and slower than before the shorter bulk delay | 400 ms for six commits in sequence at 30 ms | observer-fan-out.md | More threads; pacing by commit time | Encrypt in the kernel |
| Snapshot load and the codecs are 1.0 to 2.3x | | metadata-image.md, generated-codecs.md | An appending index, in-place tries | Decode on several threads |
