# Starting to follow a partition

## Problem

A follower has one long poll at each leader, and can add a partition only between two polls. The leader used to shorten that
follower's polls to 2 ms and let them grow again: about twenty round trips. If the two brokers' metadata differed by a few
milliseconds, the follower also got an error, left the session and rejoined it. A rebalance does this 750 times on each broker,
and on separate machines packets are the main cost.

## Options

| Option | Verdict |
|---|---|
| Send the next Fetch behind the poll | Unsafe. A leader takes request n+1 as proof that response n was processed, for the high watermark at the minimum ISR and for leadership confirmation |
| A second connection that ends the poll | It is idle until a failover, and then needs a TLS handshake first |
| No new leader epoch when a reassignment ends | Unsafe. A late Fetch of a removed and re-added replica would count for its empty log |
| **An empty Fetch behind the poll**, whose arrival ends the poll | Chosen. A stock leader answers it after the poll |

The leader also withholds an error that comes from differing metadata for 250 ms, and serves the position once its own metadata has
caught up.

## Measurements

99 brokers on separate machines, 25,000 moves, two rebalances each, with the new admission rule in both:

| | Produce p50, ms | Produce p99, ms | Leader change until a write, p99, ms | Duration, s |
|---|---|---|---|---|
| Shortened polls | 32; 27 | 146; 94 | 158; 125 | 1.96; 1.63 |
| Interrupt | 17; 16 | 58; 42 | 108; 110 | 2.11; 2.13 |

The second cluster's leader ran a profiler, which probably explains its duration. Sending both responses in one packet came later,
and its gain was below the noise.

Not built: no interrupt when only the epoch of an idle partition changes. It would save about a quarter of the remaining packets in
this benchmark, where most partitions are idle, and none on a cluster whose partitions are all busy.
