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

A later profile, at a load average above 100, had half of the time in the set-up, which stored each decoded partition at a random index and read it again from there. 18% went to passes over all partitions for a few brokers' leader counts.
The image is now read once into flat arrays that short loops reorder, and those passes visit only the receivers' partitions. The plan has the same moves and bytes, and its time fell from 2.7 to 3.8 s to 1.4 to 2.0 s.
The two changes were not timed separately. On an idle machine, three plans in a new JVM took 1.63, 1.30 and 1.09 s.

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

One record for each manually assigned partition would add 50% to the records of a reassignment burst. One bit set for each topic and request adds about 2.4% with 100 partitions a topic (computed), and nothing once a topic is all manual. Random moves among 40,000 topics [pay much more](saturated-controller-thread.md).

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
The pacer's signals are coarse: a follower leaves the ISR only after seconds.

## On an idle machine

Three runs at 83495fbc, on 32 cores and one shared disk, with 3 GB, 2,000 records/s and 14 s of steady traffic. A step ended when the balancer was idle. Every record was read back.

| Step | First move (s) | Bytes over the rack's mean | Leader traffic over the mean | Copied over the least bytes | Produce p99 (ms) |
|---|---|---|---|---|---|
| Steady | | 1.18 to 1.21 | 1.55 | | 15.2, 14.6, 12.2 |
| 12 to 16 | 4.6 to 5.1 | 1.04 to 1.06 | 1.13, **1.60**, 1.08 | 1.06 to 1.10 | 49, 49, 47 |
| 16 to 10 | 4.6 to 5.1 | 1.02 to 1.04 | 1.10, **1.23**, 1.07 | 1.00 | 69, 53, 72 |

**The p99 is 3.2 to 5.9 times the steady one.** Each step copied its 0.8 or 1.3 GB within 2 to 3 s, and the median rose from 7 to as much as 47 ms meanwhile. Changes of leaders alone left the p99 of their half second at 11 to 26 ms.
So the copies cause the miss. All 16 brokers shared the disk, and no run has separated that from their own cost.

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

The second run had six unplanned elections and ten suspicions. After the drain, the balancer's own rates showed 1.05, so the error was in them. After the growth they showed 1.58, which is not explained.

## The error in the rates

`SkewedTrafficTest` runs that scenario in simulated time, half of its seeds with failovers, and compares the result with the true rates. Each row includes those above it.

| Change | Steps over 1.10 | Mean | Worst |
|---|---|---|---|
| None | 18 of 120 | | 1.143 |
| All brokers are sampled together, and an inherited rate is extended to the sample's time | 19 of 120 | 1.074 | 1.147 |
| A replica also inherits from one that has just been removed | 0 of 300 | 1.049 | 1.093 |
| A tolerance of 5%, not 6% | 0 of 300 | 1.047 | 1.095 |

Different sample times were the wrong guess. A move that replaced all three replicas left no peer to inherit from, so the partition lost the burst that every other rate still had. It looked four times quieter than it was,
and the planner gave it to the brokers that had room for a quiet one. The first change stays because it removes an error of up to one interval, though this test does not show it. The worst remaining cases have a failover and rates over 20 s.

## Smaller racks

With racks of 6, 5 and 5 brokers, the smaller ones have a target of 1.067 times the mean, and a tolerance of 8% above that let them end at 1.108 to 1.112. Their margins now shrink to end at 1.09, and three runs ended at 1.079 to 1.080.

## Pacing by produce latency

| Option | Verdict |
|---|---|
| Fewer moves for each broker | Not built. A single copy already runs at the disk's speed |
| The controller sets a rate from latencies in heartbeats | Not built. It needs a new signal, and reacts after seconds, when a step of this size is over |
| A lower target delay for the catch-up's response size | Not built. Its minimum, four requests of 256 KiB without a pause, still saturates a local disk |
| A fixed rate | Too slow for terabytes, or too fast for a busy broker |
| **Each broker raises and halves its own rate** | Chosen. It needs no signal, and works if either end is a Towline broker |

Only the balancer's moves are paced, since an operator who reassigns by hand has throttles and expects the full speed without them. Only catch-up requests are delayed, for which no acknowledgement waits.

One run each of a prototype, on the idle machine with one shared disk. The host took CPU time from the second.

| Minimum rate | Steady p99 (ms) | 12 to 16: p99 (ms); copying (s) | 16 to 10: the same |
|---|---|---|---|
| Unlimited | 14.3 | 51.5; 3.1 | 70.1; 3.1 |
| **4 MiB/s** | 17.4 | 19.5; 14.2 | 15.3; 12.6 |
| 1 MiB/s | 13.5 | 16.0; 17.2 | 15.0; 14.7 |

So a step of about a gigabyte takes four to five times as long, much of it in the slow start. The rate that a step of terabytes reaches has not been measured.

Two errors appeared only in tests:

- Bytes that are appended during a copy must be exempt, or a busy partition never joins. Returning them to the token bucket lost what exceeded its capacity, and on the follower, exempting each response's growth of the lag
  charged for it in the next. The leader now keeps a separate credit, and the follower charges only for a new least lag.
- By calculation, halving at each spike holds the rate at the minimum if over a sixth of the intervals have spikes of another cause. The divisor now follows their frequency at the minimum rate.

## Results

`bench/balance` with `steady.seconds=14 quiet.seconds=4` on that machine, one run each. The last three ran concurrently, so their latencies say nothing. Every record was read back.
The first precedes the change for smaller racks, and all precede the change of the divisor. The least possible bytes over the mean are 1.067, 1.111 and 1.

| Run | Step | First move (s) | Bytes over the mean | Leader traffic over the mean | Copied over the least bytes | Produce p99 (ms) |
|---|---|---|---|---|---|---|
| Towline, 5e445bc5; steady p99 15.2 ms | 12 to 16 | 5.1 | **1.108** | 1.05 | 1.05 | 18.6 |
| | 16 to 10 | 4.6 | 1.114 | 1.05 | 1.01 | 16.8 |
| | One lost | 0.9 after the timeout | 1.00 | 1.05 | 0.99 | 13.2 |
| Stock brokers, 98af0de2 | 12 to 16 | 4.8 | 1.08 | 1.07 | 1.03 | |
| | 16 to 10 | 4.5 | 1.13 | **1.108** | 1.01 | |
| | One lost | 4.8 after the timeout | 1.02 | 1.08 | 0.97 | |
| Towline, 8 kills, 98af0de2 | 12 to 16 | 5.0 | 1.08 | 1.06 | 1.07 | |
| | 16 to 10 | 5.1 | 1.14 | 1.05 | 1.01 | |
| | One lost | 5.5 after the timeout | 1.03 | 1.04 | 0.96 | |
| Towline, 6 kills and a history, 98af0de2 | 12 to 16 | 5.2 | 1.08 | 1.07 | 1.00 | |
| | 16 to 10 | 4.2 | 1.12 | 1.09 | 1.00 | |
| | One lost | 5.2 after the timeout | 1.02 | 1.12 | 0.97 | |

A step's p99 covers its first move until its last. It omits the lost broker's failover, whose half second had a p99 of 278 ms. The last run's traffic omits the history's own 0.6 MB/s, which the balancer counts.
The stock brokers stalled for seconds in their run. Whether that explains the 1.108 is not known. In simulated time, 120 steps with stock brokers stayed below 1.10.

## History check

At 9e8db52d, five brokers went through nine drains and as many returns, under the independent history workload. 18 faults killed a controller, a broker or both, each about 4 s after a command.
All 85 rules held, and the metadata logs agreed. The cluster had megabytes of data, and lost no broker for good.

`bench/balance history=true` records that workload during the whole scenario. It found no violation in the run above, or in one with 14 kills and suspicion off on five overloaded cores.
A third, on those cores with suspicion on, was stopped unchecked: the balancer had finished the growth, but suspicions kept leaders from being the preferred ones, for which the benchmark waits.
With stock brokers on those cores, the growth alone took 11 minutes and copied 5.3 times the least bytes, as absent brokers exceeded the benchmark's absence timeout of 45 s and were rebuilt. That run was stopped unchecked too, and so was a second whose growth had not ended after nine minutes.
A small one (5 to 7 to 6 stock brokers, 450 MB, 2 kills) had no violation.
The workload reassigns a partition every 2 s. It now chooses distinct racks, since the balancer would repair any other choice.

## The broker's replica expansion stays

`ReplicaExpander` was not folded in. It also works under stock controllers, and whether a coordinator's topic may grow depends on the brokers' files, which a controller cannot read.
