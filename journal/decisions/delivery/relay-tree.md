# Towline brokers fetch the metadata log through a tree

**Problem.** Every broker's Fetch crossed the leader's one link. With 300 brokers on [shaped links](../../measurements/shaped-link-baseline.md) that link was 99.6% busy
during a rebalance, and forty small changes a second filled it alone. With 1,000 brokers no rebalance ended. [relay-tree.md](../../../docs/design/relay-tree.md) has the design.

## Options

The rooflines are for a link of 390 MB/s and 50 µs a packet, five voters, and a rebalance of 1.35 MB a broker. Each cell is for the busiest node with 300 / 1,000 brokers.

| Source | Nodes that it serves | MB sent | One small change, ms | Hops after the commit |
|---|---|---|---|---|
| The leader (`direct`) | 300 / 1,000 | 405 / 1,350 | 45 / 150 | 1 |
| Followers (`followers`) | 75 / 250 | 101 / 338 | 11 / 38 | 2 |
| **Relays (`tree`)** | 17 / 17 | 23 / 23 | 3 / 3 | 3 |

All three remain selectable.

## Measurements

`bench/quorum-load bench/workloads/delivery.properties OUT systems=towline link.shapes.load=false phases=steady,sequential_burst steady.duration.s=4 burst.min.probe.count=0 towline.set.towline.metadata.delivery=MODE`
at 6d5ea25d, with 300 simulated brokers on a virtual machine of 32 AMD EPYC cores. Each row is one cluster, and only the `tree` rows had a warm-up. The mode also selects the path of heartbeats and ISR changes.

| Mode | Rebalances, s | Busiest link in them; its packets for each | Last broker in them, p50; p99 in ms | Without a rebalance: p50; p99 in ms; busiest link |
|---|---|---|---|---|
| `direct` | 9.5, 9.7 | Leader, 99%; 163,800 | 257; 462 | 127; 231; 98% |
| `followers` | 2.0, 2.1, 3.0 | A voter, 85%; 29,600 | 363; 1,200 | 23; 51; 66% |
| `tree` | 1.4, 3.0, 1.2 | A relay, 18%; 5,700 | 126; 1,399 | 9; 20; 13% |
| `tree` at b2160850, with a warm-up and a preallocated generator heap | 0.89, 1.09, 0.86, 0.70, 0.73 | A relay, 33%; 4,500 | 47; 201 | 9; 14 |

The latencies run from the commit. With the tree, a silent rack's return took 3.8 s instead of the baseline's 21.5.

**The p99 during a rebalance is not settled.** The two `tree` rows differ sevenfold, in both the code and the generator's heap, and each has only a few hundred samples. No link was busy.
The generator's own control and replay threads were 248 and 167 ms late at their p99 in the first, and 50 and 81 ms in the second. A profile of the second shows its brokers waiting
up to 229 ms for the lock that wakes a generator's selector, so part of the figure is the generator's.

**No run with 1,000 brokers exists.** The generator exceeded its limit of 20,000 file descriptors, also after 4de3a18e closed the connections to former relays.
With 750 brokers and 900,000 partitions it used 20 cores without a rebalance, and half of the run's CPU time was the kernel's. Three rebalances took 12.7, 8.0 and 4.9 s
and no broker was suspected, before the run's time limit ended it. That probably measures the generator; it was not profiled.
The threshold of 50 brokers is calculated: there the leader needs 7.5 ms for a small change, about as long as two more hops.

With 300 real brokers on separate machines, rebalances took 2.4 to 3.3 s, the median broker's p99 was 60 ms, and no broker was suspected. The last broker's p99 was 550 to 880 ms, on a machine
that lacked processor time. Over the whole run brokers left a relay for its lag 1,168 times and a follower 114 times, and returned almost as often.
Choosing relays by their health might avoid that. It was not tried, since the image holds no health. After the loss of a zone together with the leader,
183 nodes, of about 200 survivors, followed the next leader within 143 ms of the first one.

## Decisions

**The leader sees each log once in each epoch.** A source could have resolved divergence too, but a follower's log may be shorter than its child's, and after a forced recovery
even a committed record may be discarded. So the leader answers first, and a source refuses what it cannot extend. That costs one Fetch for each broker and failover, as before.

**A source without a leader holds its requests.** Refusing them at once sends the children to the old leader. If that is paused, they wait 600 ms more before they
search for the next one. Holding them lets the new leader's id travel down the tree. If only that source is cut off, the hedge replaces it.

**The hedge reports only a high watermark.** Fetching records from two sources doubles the bytes, and sends half of them across racks. The hedge uses the connection
that later carries the records, so a switch needs no handshake.

**A replaced source must pass a probe.** Returning to it after a backoff would cost its children 100 ms each time while it stays paused.

**Heartbeats show a relayed broker's progress.** `SuccessorChoice` compares the brokers that reach the leader with those that ask a follower for it. With only relays
at the leader, one cut-off zone would have outnumbered them and forced a handover. A slow Fetch from each broker was rejected: at 200 requests a second, the leader would
count a cut-off broker for 10 s, which is longer than its session.

**A relay checks the sender's incarnation id.** CLUSTER_ACTION alone protects nothing without an authorizer. The controller's port is usually closed to clients, but the
inter-broker listener is often theirs too, and the log holds passwords that no API returns.

**Brokers serve no snapshots.** Their listeners would have to accept FetchSnapshot. Four followers serve the rare broker that needs one.
A broker with an empty disk still downloads from the leader, since it knows neither the cluster's size nor its voters' versions.

**Compression for each destination was not built.** One stock broker still turns compression off for all. A relay then sends 112 MB in a rebalance, which takes 0.3 s,
and 12 ms for each batch of 1,000 moves. The leader needs 2.5 s for 150 stock brokers meanwhile, and paces the rebalance by them. Compressing on followers would help only a cluster
with fewer than about 17 stock brokers, and would end the equality of all nodes' logs byte by byte, which the simulator and the benchmark check.

## What failed

- The first rule let a source serve only a log that ended in the current epoch (95796b19). It was simple, but a returning zone would have downloaded 333 snapshots from the leader.
- One lag limit of 50 ms made brokers cascade under overload. With 51 real brokers on four contended cores there were 816 moves to a follower and 47 to the leader in three minutes:
  the next source is always a hop closer, so it wins until it is overloaded too. The limit is now 500 ms for a source that has replaced a slow one. Two slow sources therefore cost up to 550 ms.
- Counting only lag for that rule still failed its test, because a slow source can also time out.
- `ActiveSegment` was thought to need a leader's log. It needs only a log that ends in its leader's epoch, which every serving source has.
