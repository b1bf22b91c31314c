# Broker metrics

## Problem

A broker had 21 MBeans, and none for requests, topics, ISR changes or groups. The list to add starts from the broker beans of
Datadog's public Kafka integration. The budget was 2% of the CPU of produce requests.

## Design

- A request only adds to cumulative counters. A collection, every 5 s and at each scrape, derives the last minute's rates and
  percentiles from the differences.
- A duration is one atomic addition to a fixed array of buckets. HdrHistogram's `Recorder` needs several; it was not measured.
- Error codes are counted while the generated codec writes them, so there is no second pass over a response and no code for each API.
  `error=NONE` would cost an addition for every partition, so it is not counted.
- `/metrics` has no authentication, and 0.1.0 showed no topic name there. With ACLs a name needs DESCRIBE, so series by topic are then
  off unless `towline.http.topic.metrics=true`.

## Cost

One of three brokers under `bench/data-load` with `data-small.properties` and `producer.counts=400`: about 6,300 Produce requests a
second of one 200-byte record, 1,200 replicas, four consumers, and a scrape every 15 s. The figures are JFR CPU-time samples (4 ms,
45 s, Java threads only) with a metrics class on the stack.

| Traffic counters | All samples | Traffic counters | All metrics, with collection |
|---|---|---|---|
| A `LongAdder` for each kind, in total and in a map by topic (a864f3f) | 6,714 | 121 (1.8%) | 225 (3.4%) |
| One array in each replica, drained by the collection | 12,487 | 94 (0.8%) | 220 (1.8%) |

The guess that the adders would be negligible was wrong; the likely cause is a cache miss for each of them. Each row is one run on a
shared machine. The first ran on a saturated one, where the broker used about half the CPU for the same requests, so the shares are not
a controlled comparison, and the margin below 2% is small.

## What the comparison with stock found

`BrokerMetricsTest` sends the same records to both brokers. Stock does not count an oversized batch in FailedProduceRequestsPerSec,
while 0.1.0 counted every refusal, leader changes included. The MBean now leaves those out.
