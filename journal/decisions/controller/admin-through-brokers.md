# The metadata path through real brokers

## Problem

The quorum benchmark sends to the controller and simulates the brokers. Users call a broker, which
forwards the request and waits until it has the change itself. On 300 machines, 25 requests of 1,000
reassignments through one broker had taken 10 s, and nothing timed that path beside stock.

## Method

3 controllers on 4 cores, 4 brokers on 2 cores each, and stock's Admin client and producer on 4.

```sh
taskset -c 12-15 bench/data-load bench/workloads/data-admin.properties target/admin \
  'broker.cpus=0-1;2-3;4-5;6-7' controller.cpus=8-11 admin.small.change.count=40 admin.read.count=5
```

`large` is a topic of 1,600 partitions, which gives each broker 1,200 replicas. `small` is a topic of one
partition beside it. `cluster` is 1,200 topics with 120,000 partitions on 30 brokers without a process.
`visible` means in the Metadata response of every real broker, and `response` ends before the client decodes.

## Results

Two alternating runs at commit 2b10787, in milliseconds. The JVMs were seconds old, and other programs
shared the disk. With 300 small changes Towline's took about 7 ms.

| Figure | Stock | Towline | Ratio |
|---|---|---|---|
| `large.create` | 107; 74 | 129; 146 | 0.7 |
| `large.create.until.visible` | 1,086; 1,189 | 149; 168 | 7.2 |
| `large.create.until.written` | 5,539; 9,931 | 373; 526 | 17.2 |
| `small.create` | 41; 41 | 15; 14 | 2.8 |
| `small.create.until.visible` | 55; 55 | 19; 19 | 2.9 |
| `small.create.until.written` | 371; 439 | 40; 39 | 10.2 |
| `small.alter.config` | 41; 40 | 14; 13 | 2.9 |
| `small.describe.config` | 3.6; 4.3 | 2.0; 1.9 | 2.0 |
| `small.describe.topic` | 3.3; 3.5 | 2.2; 2.3 | 1.5 |
| `small.delete` | 39; 38 | 12; 12 | 3.2 |
| `small.delete.until.visible` | 52; 55 | 18; 17 | 3.1 |
| `large.reassign` | 135; 89 | 40; 48 | 2.5 |
| `large.reassign.until.complete` | 2,575; 3,500 | 196; 208 | 15.0 |
| `large.delete` | 45; 31 | 37; 32 | 1.1 |
| `large.delete.until.visible` | 1,320; 819 | 57; 46 | 20.8 |
| `cluster.create.until.visible` | 4,829; 4,856 | 1,220; 1,088 | 4.2 |
| `cluster.metadata.response` | 133; 138 | 22; 31 | 5.1 |
| `cluster.describe.topics.page.response` | 4.0; 10 | 1.6; 2.0 | 3.9 |
| `cluster.describe.configs.response` | 196; 185 | 7.2; 8.9 | 23.8 |
| `cluster.list.topics` | 173; 185 | 126; 102 | 1.6 |
| `cluster.describe.topics` | 505; 503 | 242; 450 | 1.5 |
| `cluster.describe.configs` | 182; 273 | 48; 80 | 3.6 |
| `cluster.reassign` | 1,879; 1,636 | 561; 553 | 3.2 |
| `cluster.list.reassignments` | 65; 65 | 85; 81 | 0.8 |
| `cluster.delete` | 1,253; 708 | 315; 336 | 3.0 |
| `cluster.delete.until.visible` | 1,268; 718 | 598; 597 | 1.7 |

## Changes

They were measured together, in runs of different lengths. The first two have figures that they alone affect.

| Change | Before | After |
|---|---|---|
| DescribeConfigs builds the entries once for topics with equal overrides | 69 to 176 | 41 to 80 |
| DeleteTopics and reassignments wait for the broker's image, not for its replicas to close or open | 54 to 104; 78 to 178 | 32 to 37; 40 to 48 |
| A response looks each broker up once, and DescribeTopicPartitions builds no tree of names | | |
| Small describes and topic config changes stay on the event loop | | |
| A segment's name needs no `String.format`, and a topic's config change keeps the other policies | | |

## What is left

- The first guess for the 10 s was the broker's wait for its own image. It is 1 to 8 ms of each request's
  10 to 25. The client sends the requests one at a time, so the rest is probably the controller's
  pacing for 300 brokers on a slow network. That shape was not run again.
- Creating a large topic is acknowledged later than by stock, which answers before any broker knows the
  topic. Towline answers once this broker has opened its replicas.
- Listing and describing all topics take far longer in the client than the responses take to arrive.
- Listing 25,000 reassignments is one call to cold code, and was not profiled.
