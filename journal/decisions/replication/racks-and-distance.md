# Racks and distance in the exclusion of slow followers

Two brokers shared a site, and the third was 70 ms away. Release 0.3.0 compared it with the near follower, and kept it out of every ISR. After the site's loss,
12 of 12 partitions were offline, and the survivor lacked acknowledged records. A short partition between racks could also leave an ISR in one rack.

## Decision

1. A suspect is excluded only if the better members include its rack or span two racks. Leaders and the controller share that rule, also for readmission.
   The high watermark waits for a follower that has caught up and would add the second rack, since a distant one never reaches it otherwise.
2. A leader subtracts two round trips from each wait: a record waits up to one for the next fetch, and one for its acknowledgement. The round trip is the minimum
   latency of the follower's rack, or its own, over two windows of 5 minutes.

Each figure is one run with 12 partitions and 300 records/s. The machine was overloaded, and nodes paused for over 600 ms in a second run.
Such pauses probably caused the removals of the first runs, whose logs were not kept. A [later test](../../checks/producers-and-elections-0.4.0.md) found such removals under CPU contention, and
[D-141](../../bugs/storage/D-141-distance-counts-in-mean-latency.md).

| Racks | Under-replicated samples: 0.3.0 | Now | Offline after the loss: 0.3.0 | Now |
|---|---|---|---|---|
| east, east, west | | 0% | 12 | 0 |
| None | 100% | 12%; 0% | 12 | 0; 0 |
| Three, of which two are lost | 100% | 4%; 0% | 12 | 4; 0 |

## Options that were not built

| Option | Why not |
|---|---|
| Only the rack rule | It does nothing without racks, and keeps a distant third rack out for ever |
| Only a follower's own history | A broker that is slow from the start would pass for distant. The others in its rack refute that |
| A minimum without a window | After a permanent change of route, the follower would stay out until its leader restarts |
| Measure the network with probes | More traffic between all brokers, and a slow link still looks like a long one |

## What remains

Without racks, or with three, a distant follower that stalls is removed like any other, and can take 30 s to rejoin. A broker whose process has ended is
fenced after 100 ms, whatever its rack.
