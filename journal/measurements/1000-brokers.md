# 1,020 real brokers

## Questions

One machine with 32 cores starves 51 real brokers, and cannot hold 1,000 images of 1.2 million partitions. Simulated brokers have no replicas, fetchers or heap. So these need separate machines:

1. Do 1,000 real brokers with 1.2 million partitions start, take records and rebalance at all, and what do they cost when idle?
2. Which of a rebalance's costs grow from 300 to 1,000 brokers on the same machines?
3. Where do the 60 ms of a bulk request and the last second of a rebalance go?
4. How long does a zone's power loss stall producers at that size, and its return?

The smallest cluster with the memory for that has ten brokers on each of 102 machines with 4 cores and 16 GiB.
