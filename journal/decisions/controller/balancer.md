# The balancer

## Problem

Towline executed a rebalance quickly, but nobody could plan one. The manual prescribed stock's `--generate`, which ignores the current placement and the load: removing 2 of 9
brokers copied 653 replicas where 207 were needed. One broker led all four busy partitions while `status` was healthy. Swapped brokers lack metrics that Cruise Control reads.

## Where the load comes from

| Option | For | Against |
|---|---|---|
| Brokers report it in heartbeats | Exact bytes in and out | Stock brokers would not, and the protocol has no field for 3,600 values |
| ListOffsets and a mean record size | Unaffected by retention | A second request that lists every partition, on the leader's outbound link, and a permission on every topic |
| **DescribeLogDirs alone** | One request of a few bytes gives sizes, free space, directories, the progress of copies and, as growth, the write rate | No consumer traffic. An interval with a deletion is lost, or underestimates |

The responses of 1,000 brokers with 3.6 million replicas are about 90 MB (computed). A fixed interval of 10 s would be 9 MB/s, so the budget is fixed instead, and the interval grows to 230 s.

## The planner

Moving the largest partitions first is the obvious greedy rule. It was rejected on paper: new brokers would get all busy partitions and few others, and a second phase would copy
more to even out the counts. Each source instead gives the same fraction of its partitions of every size, by error diffusion over one global order.

`MovePlannerPropertyTest` passes 200 seeds of each property: within 10% of the mean in bytes and leader traffic, at most 1.2 times the least bytes, and an empty plan afterwards.
"The least bytes" are those that bring every broker up to the mean. The least bytes to get within 10% of it would be 0 for one broker that joins a hundred, which must get its share all the same.

What the properties found:

- A drain put two replicas into one rack. The rule did not count a replica that was itself about to be drained, whose move was then blocked by a full disk.
- With one replica, a new broker stopped at 76% to 90% of the mean bytes, because each partition brings its traffic along and the traffic limit has priority. Relaxing that limit from 4% to 8% helped a little; the rest stays.

CPU time of one plan for 1,002 brokers and 1.2 million partitions, with 285,852 moves and 0.97 times the least bytes, on a machine with a load average of 20 to 55:

| Version | Three runs | Profile |
|---|---|---|
| Partitions in the image's order, visited through a sorted index | 3.7 to 6.0 s | 40% in one line: a cache miss for each partition in each pass |
| Partitions numbered by size | 2.8 to 3.0 s | 35% reading the image's objects in that order |
| The image read in its own order, the passes in size order | 1.6 to 2.5 s | |

The wrong guess was that the broker ranking would dominate. It took 3%.

## When to plan

A periodic plan would rescan the cluster and follow noise. Plans follow events instead, and a drift must last 15 minutes on the same broker in the same direction.
Racks of different size leave a deviation that no plan removes, and it would start a plan every 15 minutes, which would then chase an oscillating load. So the deviations after a rebalance are a baseline.

## Lagging replicas

The first version (e8d03f14) did not plan a partition with a lagging replica, and dropped a move whose partition lagged at its start. On an overloaded machine, brokers were suspected every few seconds.
Growing from 12 to 16 brokers then took six plans, the first four of 198, 225, 49 and 174 moves, because each balanced around another set of excluded partitions.
Now only a replica on a stopped broker excludes its partition, and a move waits in the queue for a lagging one.

## Rates after a failover

A new controller has no samples. The first version changed leaders on rates over 2 s. Leaders now wait for 20 s of sampling. With stalls of 10 s and a failover every few seconds, that still ended
at 1.22 times the mean traffic, so a rebalance that ends within two minutes of the first sample is checked again then. The second check was tested only in simulated time.
Noise was probably the wrong guess. That run had 64 kB/s for each broker, and the planner ignores an excess below 13 kB/s, which is 1.20 times that mean and 1.13 times the mean after the drain: nearly the measured values.
The 10% bound for traffic thus applies from about 130 kB/s for each broker.

## Free space

Usage was first `1 - usable / total`. A shared volume of 264 GB with 56 GB usable was then 79% full with 300 MB of logs on it, one percent short of stopping every move. The capacity is now the logs and the free space.

## Manual assignments

One record for each manually assigned partition would add 50% to the records of a reassignment burst. One bit set for each topic and request adds about 2.4% with 100 partitions a topic (computed), and nothing once a topic is all manual.

## Real processes

`bench/balance`, one run each, with all 19 processes on 4 cores of a machine whose load average was 100 to 250. The times and latencies therefore say little, and the controllers held unplanned elections.
The racks have 6, 5 and 5 brokers after the growth and 4, 3 and 3 after the drain, so the least possible bytes over the mean are 1.067 and 1.111. Every record was read back at its offset.

| Brokers | Step | First move (s) | Highest bytes over the mean, and over the rack's | Highest leader traffic over the mean | Copied over the least bytes | Produce p99 (ms) |
|---|---|---|---|---|---|---|
| Towline, 3 GB, suspicion off, as of 5578d508 | Steady | | 1.21, 1.21 | 1.55 | | 51 |
| | 12 to 16 | 5.8 | 1.11, 1.09 | 1.17 | 1.07 | 5,276 |
| | 16 to 10 | 3.9 | 1.11, 1.04 | 1.07 | 1.04 | 1,704 |
| | One lost | 6 after the timeout | 1.00, 1.00 | 1.06 | 0.99 | 436 |
| Stock, 2.1 GB, as of 87a3e374 | Steady | | 1.21, 1.21 | 1.55 | | 32 |
| | 12 to 16 | 5.7 | 1.13, 1.06 | 1.22 | 1.23 | 11,534 |
| | 16 to 10 | 1.3 | 1.12, 1.00 | 1.13 | 1.00 | 12,517 |
| | One lost | 5 after the timeout | 1.00, 1.00 | 1.05 | 1.10 | 3,506 |

A small run (6 to 9 to 7 to 6 brokers, 300 MB, suspicion off) with six random kills of controllers and brokers completed every step, and its records, transactions and offset commits were right.

The target for the p99, twice the steady one, was missed by far. Copies are not throttled, and here they competed for the same saturated cores. Whether separate machines meet it is not known.
The pacer's signals are coarse: a follower leaves the ISR only after seconds. The next thing to try is a broker's produce latency as a signal, with a smaller fetch share for added replicas.

## On an idle machine

Three runs at 83495fbc, on 32 cores and one shared disk, with 3 GB, 2,000 records/s and 14 s of steady traffic. A step ended when the balancer was idle. Every record was read back.

| Step | First move (s) | Bytes over the rack's mean | Leader traffic over the mean | Copied over the least bytes | Produce p99 (ms) |
|---|---|---|---|---|---|
| Steady | | 1.18 to 1.21 | 1.55 | | 15.2, 14.6, 12.2 |
| 12 to 16 | 4.6 to 5.1 | 1.04 to 1.06 | 1.13, **1.60**, 1.08 | 1.06 to 1.10 | 49, 49, 47 |
| 16 to 10 | 4.6 to 5.1 | 1.02 to 1.04 | 1.10, **1.23**, 1.07 | 1.00 | 69, 53, 72 |

**The p99 is 3.2 to 5.9 times the steady one.** Each step copied its 0.8 or 1.3 GB within 2 to 3 s, and the median rose from 7 to as much as 47 ms meanwhile. Changes of leaders alone left the p99 of their half second at 11 to 26 ms.
So the copies cause the miss. All 16 brokers shared the disk, and no run has separated that from their own cost. Neither fewer moves for each broker nor a byte rate has been tried.

**The traffic** is explained, by reading, by the gigabyte that the benchmark writes first. A replica's rate began at its first sample, and brokers are sampled at different times, so only some rates included that burst.
A moved replica also lost its history. Since c6037046, a new topic counts from size 0 over the whole sampling time, and a new replica takes over a peer's rate.
Discarding the history when the load falls was rejected, because a load that comes in batches would then never have a stable rate.

Two runs on four overloaded cores followed, so their latencies say nothing. The first ended a step at 1.106, upon which the tolerance for traffic went from 8% to 6%.

| Brokers | Step | First move (s) | Bytes over the rack's mean | Leader traffic over the mean | Copied over the least bytes |
|---|---|---|---|---|---|
| Stock, 1.2 GB at first, `balance start` after each step, 8% | 12 to 16 | 6.2 | 1.08 | **1.106** | 1.09 |
| | 16 to 10 | 2.7 | 1.00 | 1.09 | 1.00 |
| | One lost | 6 after the timeout | 1.00 | 1.04 | 1.00 |
| Towline, 2.1 GB at first, 6% | 12 to 16 | 5.9 | 1.05 | **1.17** | 1.05 |
| | 16 to 10 | 4.7 | 1.01 | **1.13** | 1.00 |
| | One lost | 5.5 after the timeout | 1.00 | 1.09 | 0.99 |

So the bound for traffic is still missed, and neither change has been timed or compared on an idle machine. The second run had six unplanned elections and ten suspicions, and the last election came shortly before the steady phase.
A new controller's first samples are again at different times, which c6037046 does not cover. After the drain, the balancer's own rates showed 1.05, so the error was in them. After the growth they showed 1.58, which is not explained.

## History check

At 9e8db52d, five brokers went through nine drains and as many returns, under the independent history workload. 18 faults killed a controller, a broker or both, each about 4 s after a command.
All 85 rules held, and the metadata logs agreed. The cluster had megabytes of data, and lost no broker for good.

## The broker's replica expansion stays

`ReplicaExpander` was not folded in. It also works under stock controllers, and whether a coordinator's topic may grow depends on the brokers' files, which a controller cannot read.
