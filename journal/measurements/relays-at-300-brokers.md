# Relays on 300 real brokers

## Results

The layout and the generator are those of [release 0.3.0's run](release-0.3.0-at-scale.md): 5 controllers of 4 cores, 300 brokers of 2 cores in 3 zones, 120,000 partitions and
300 producers. The build was 87a3e374 with the fix below. **Stock did not run on these machines**, some of which lost 40 to 58% of their time to other guests, so the figures give no ratio.
Traffic passes through user-space tunnels. Every acknowledged record was read back.

The first attempt found a race in the new `sendfile` path, which halted one broker of 300 (376cb4bc). No test had shown it.

| Towline brokers, ms | Steady | Rebalance 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Duration | | 3,297 | 2,710 | 2,577 | 2,396 |
| Until the 25 requests are acknowledged | | 1,649 | 2,147 | 1,455 | 1,553 |
| Probe acknowledged, p99 | 37 | 91 | 105 | 116 | 227 |
| Probe on the median broker, p99 | 28 | 66 | 48 | 65 | 71 |
| Probe on the last broker, p99 | 474 | 880 | 550 | 619 | 616 |
| Produce p99 | 91 | 394 | 276 | 242 | 232 |

**The leader's link is no longer the limit.** It carried 4,300 to 5,800 packets a second, and no broker was suspected. The limit is now the slowest brokers' processors.
The last broker was nearly always one of about ten machines that were 93 to 98% busy, of which 12 to 58 points were steal time. Stalls of the machine and safepoints explain under a fifth of
those samples. In the median sample, the 297th broker took 126 to 153 ms, and the 300th 258 to 441 ms.

A broker's profile is flat. In percent of a core, over three rebalances and their pauses: tunnels 22, compilers 10, kernel workers 9, cluster and client event loops 15, the observer 7,
log commits 3, and the metadata log with its replay 7.

**A zone's power loss**, with the leading controller, stalled producers for up to 4.6 s, and six sends for their request timeout of 30 s. After the restart, produce p99 was at most 170 ms
against a steady 80 to 90, apart from 400 ms between 33 and 42 s. Under-replicated partitions fell from 120,008 to 1,330 within 12 s and to 26 within 15 s. Three to five remained, whose followers were slow.
All leaders were the preferred ones after 48 s.

**With stock brokers** the rebalances took 24.5, 18.8 and 18.7 s, and the last broker's p99 was 6.9 to 7.3 s. The leader sent 85 to 110 MB/s in 22,000 to 26,000 packets a second, and handled 20,000 even in the steady phase.
[busy-link.md](../decisions/delivery/busy-link.md) has the comparison that followed.

## Questions

One machine with 32 cores starves 51 real brokers, and simulated brokers neither apply replicas nor stall. So these need separate machines:

1. With the relay tree, what limits a rebalance of 25,000 moves on 300 brokers, and why is the last broker behind the median one?
2. Does a zone's return still stall producers?
3. Does the new admission keep the leader's link busy with 300 real stock brokers?
4. On the same 300 machines with stock brokers, is the new admission better or worse than 0.3.0's and than stock's controller? Which rule reaches 0.95 times stock's
   speed with half of its p99? A first run gave 19 to 25 s and a p99 of 7 s, which the simulated brokers did not predict, and it had no control on those machines.

The slowdown of questions 1, 3 and 4 did not show on 98 brokers, so the cluster has 300.
