# Speed targets that are still missed

Figures are in docs/performance.md and floors in metadata-path-rooflines.md. In order of the gap:

| Gap | What is known | What to try first |
|---|---|---|
| 300 snapshot downloads take 4.4 times as long as from stock | One catch-up thread serves them all, below live traffic. The floor is 0.8 s of one core. With 1,000 brokers and 1.2 million partitions the phase had not ended after 3 minutes on a busy machine | More catch-up threads at batch priority, and `sendfile` for chunks |
| RSS is 670 MiB after that phase, and 1.5 GiB after 35 minutes of saturation | 365 MiB without those phases. Not profiled | Native memory tracking: direct buffers, the in-memory tail, and G1 keeping regions |
| Steady commit p99 is 6.6x, target 10x | p50 is 2 to 3 ms against a floor of 0.4 ms, with 10 brokers too, and on tmpfs. Thread wake-ups are suspected. Not profiled | Run the controller on the Raft thread when both are idle; sync on the follower's event loop |
| Burst leader CPU is 2.5x, target 3x; probe commit p99 19.8x, target 20x | They trade against each other and the headline through `towline.controller.bulk.delay.ms` (controller-bulk-pacing.md). The headline went from 30 ms at `baseline` to 47 ms while the burst went from 578 to 288 ms | Fewer, larger replies to observers that are not waiting for a small change |
| At ten times the scale a burst is 1.8x, target 3x; creating partitions is 1.3 to 1.6x | One run | Profile it |
| Small changes are not paced | On a limited link, saturation leaves brokers over a minute behind | Pace AlterPartition and config changes once the backlog passes a bound |
