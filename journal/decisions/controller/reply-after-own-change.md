# The reply waits for its own change only

## Problem

During a rebalance on 99 brokers, a config change through a Towline broker was acknowledged after 559 ms at p99, against 202 ms on stock,
which does not wait for the broker's own metadata. After the controller's response the broker asked for the high watermark, waited for
everything committed by then, and then for its replicas, behind every log that the rebalance opened or closed. The floor with
read-your-writes is the time at which the change reaches this broker.

## Learning the offset

| Option | Result |
|---|---|
| DescribeQuorum pipelined behind each Envelope | No extra round trip, but one response of 45 bytes per observer for each change, on the link that limits a burst. Not built |
| Recognize the change's record in the log | Exact only for topic ids. A lagging broker mistakes an earlier write of the same value for it. Not built |
| A tagged field in EnvelopeResponse | Not a stock frame |
| The low 32 bits of the offset in the inner response's correlation id | Chosen. The broker discards that header, and only a connection with an epoch in its client id gets it. An echoed id means the old query |

## Waiting for the replicas

Only creations, elections, feature and broker changes, and configs of a topic that this broker leads can show in its replicas. The other
changes now wait for the received image alone.

## Connections

The old pool put a request on the least loaded of 16 connections, so the 17th could wait behind a bulk request. A connection now has one
request, and small requests have 16 of their own.

## Results

`bench/fleet` with 3 controllers, 6 brokers, 2,400 partitions and 1,500 moves on one machine whose 32 cores other work kept busy. Three
alternating runs of two rebalances; median (range) in milliseconds.

| Build | Acknowledged, p50 | Acknowledged, p99 | On the median broker, p99 |
|---|---|---|---|
| Before | 110 (47–202) | 241 (100–479) | 152 (51–398) |
| With the offset | 84 (48–198) | 194 (110–504) | 154 (74–421) |
| And without the wait for replicas | 78 (48–138) | 195 (135–247) | 140 (70–236) |

The ranges overlap, and a rebalance of half a second has only about 20 probes, so this does not establish the size of either gain.
With 6 brokers a sixth of the probes still wait for replicas. Separate machines were not measured for this entry.
