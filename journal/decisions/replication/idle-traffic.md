# Idle traffic between brokers

## Problem

Each follower polled each of its leaders twice a second. An idle broker with 1,200 replicas had 118 packets a second among 21 brokers, 200 among 42 and 370 among 81.
Among 1,000 brokers in three racks, its 800 followed replicas have about 470 distinct leaders, and as many brokers follow it: 470 × 2 directions × 2 polls × 3 packets = 5,600 a second.
Once a partition had served a consumer, its leader also made a round trip to each follower every second. The target is three times the packets of 20 brokers, or about 350 a second.

## Decision

`IdleTraffic` gives both exchanges an interval of 15 ms for each registered broker, at most 20 s. Up to 33 brokers, nothing changes.

- The follower asks a leader of release 0.4.0 or later for the long wait. The **leader** uses it only while the session has nothing to report, no replica outside an ISR and no changed state.
  It knows those things at once, whereas the follower learns of its removal only through the metadata log.
- The periodic confirmation redirects the consumers of a leader that is cut off. A broker with a lease and new metadata is not cut off, so only it uses the long interval.

## Measured

21 real brokers with 1,200 replicas each ran idle on one contended machine, with the C1 compiler only. Then 979 more broker ids were registered and left fenced, which gives the real brokers the intervals
of a cluster of 1,000. It also sends their heartbeats and metadata fetches through followers. Each row is one run, and the packets are those of the whole loopback device for each broker.

| Registered brokers | Fetches received a second | Packets a second | CPU without compilation, % of a core |
|---|---|---|---|
| 21 | 28.0 | 120 | 5.5 |
| 1,000 | 1.0 | 63 | 3.4 |
| 1,000 with 470 peers, extrapolated | 31 | 126 | 5.7 |

The last row adds 30 polls at the cost that the first two rows give for one, which is 2.1 packets. Without the change it would have 940 polls. No cluster of 1,000 real brokers was measured.

300 real brokers with 1,200 replicas each also ran idle for 16 s on separate machines. The figures are medians of one run. Packets are those of the machine's interface, and CPU includes compilation.

| Node | Fetches received a second | Packets received; sent a second | CPU, % of a core |
|---|---|---|---|
| 279 children | 42 | 260; 354 | 7.6 |
| 21 relays | 95 | 506; 618 | 8.7 |
| 4 follower voters | 21 | 45; 76 | 3.2 |

Without the change a child would receive about 380 fetches a second, and at 1,000 brokers it should receive fewer than here. Its packets are about twice what the loopback figures predict, which is unexplained.
No cluster of 20 ran on that network, so the target's ratio is not measured there. Against the loopback figures of 21 brokers, a child sends 2.95 times the packets and a relay five times.

## Options

| Option | Packets a second at 1,000 brokers (calculated) | Verdict |
|---|---|---|
| A constant wait of 10 s | 280 for polls | Rejected: it would also slow a follower's detection of a lost leader in small clusters, where polls cost little |
| No poll while idle, and a notification by the leader | 0 | Rejected: a parked poll is already that notification, and costs no packet until it ends |
| Replica placement within small groups of brokers | Constant | Rejected: existing placements stay, and a failed broker's load would fall on a few peers |
| **A wait in proportion to the cluster** | 190 for polls | Chosen |

## What the long wait exposed

The wait was forced to 15 s in every simulated cluster, to find what depended on short polls.

- A follower learns a high watermark when its poll ends, because waking it would double the round trips. So the leader first waits `replica.fetch.wait.max.ms`, and any change ends the extension after that.
- A follower interrupts its poll with a second request. If both had arrived before the poll's turn, the server never noticed the second. That cost 500 ms, and would have cost 15 s.
- The first version shortened only the polls of Towline followers. A leader whose metadata still showed the follower as stock then kept it out of the ISR for a whole long poll. The rule now covers every follower.
- A follower that is cut off from its leader alone served idle consumers for one long poll instead of 2.5 s. That broke the guarantee of 3.5 s, so a broker with follower reads keeps the short poll ([Q-150](../../bugs/replication/Q-150-long-poll-hides-lost-leader.md)).
- A poll on a connection that is lost silently times out after 45 s instead of 30.5 s.

A slow follower still makes each of its leaders ask the controller, which needs a commit. Those requests now share the relays' packets, and concurrent ones share a commit.
