# Heartbeats and ISR changes through relays

## Problem

On links that charge 50 µs a packet, an exchange costs three packets. A Towline broker sends a heartbeat every 120 ms, so heartbeats take 37% of the leader's link
at 300 brokers and 125% at 1,000. In the [baseline](../../measurements/shaped-link-baseline.md), heartbeats and AlterPartition were half of the leader's packets during a rebalance,
and no rebalance completed at 1,000 brokers.

## Decision

A relay forwards its children's requests on three connections, and the leader handles them concurrently and coalesces the responses.
[The design page](../../../docs/design/relay-tree.md#heartbeats-and-isr-changes) has the rules. The floor is three packets for each relay and interval: 1,575 a second for the 63 relays of 1,000 brokers.

## Measured

`bench/quorum-load bench/workloads/delivery.properties OUT systems=towline voter.count=3 partition.count=60000 topic.count=2000 probe.rate=1 link.shapes.load=false`, with 300 simulated brokers, with and without
`towline.set.towline.metadata.delivery=direct`. Each column is one cluster on four contended cores, which limited both rebalances, so only the counts are meaningful. The tree carries both directions.

| The leader's link | Direct | Tree, first version | Tree |
|---|---|---|---|
| Packets a second with one change a second | 9,576 | 3,103 | 1,356 |
| Packets for 25,000 moves | 119,082 | 52,447 | 52,427 |
| Busy during those moves | 80% | 29% | 29% |
| False suspicions while the brokers started and the topics were created | 0 | 89 | 6 |

No run suspected a broker during a rebalance. The floor of the first row is about 500 packets for the heartbeats of 21 relays, plus their fetches from the leader.
In the first version each hedge timer started at the previous copy, so a starved process added its scheduling delay to each. They now count from the first send.
The machine was also less loaded in the last run, so the difference is not that change's alone. On these cores, a tenth of the expansions were sent twice, because heartbeats overtook starved relays.
[relay-tree.md](relay-tree.md) has runs with enough cores. The upstream's share of their gain was not measured by itself.

On 300 real brokers on separate machines, the idle leader received 2,430 heartbeats a second, and 811 packets. It sent 1,009. Direct heartbeats alone would take 7,300 in both directions together.
Over 78 s with rebalances it received 2,516 heartbeats and 463 AlterPartition requests a second, in 1,142 packets, and sent 1,521. Hedges were therefore about 1% of the heartbeats, and no broker was suspected.

## Options

Only the chosen designs were built. The other figures are calculated.

### How heartbeats come to share a packet

The heartbeats of 16 children arrive 7.5 ms apart, so a relay that only pipelines them saves nothing.

| Option | Writes of a relay in 120 ms | Added delay | Verdict |
|---|---|---|---|
| Slower heartbeats, 1,000 a second in all | No relay | Detection takes 5 s at 1,000 brokers | Rejected |
| Hold them until a tick | 1 | Up to 120 ms, which also delays a suspicion | Rejected |
| At most one write every 30 ms | 4 | Up to 30 ms | Rejected |
| The children align on the wall clock | 1, or up to 16 with skewed clocks | 4 ms | Rejected: virtual machines' clocks differ by more than 4 ms |
| **The relay tells each child when the next round is** | 1 | 4 ms | Chosen. It needs a signal in the response, and no clock agreement |

A follower that relays for hundreds of brokers has eight phases, because 500 heartbeats at once would occupy its link for 75 ms, which is nearly the hedge delay.

### What a delayed heartbeat may do

A paused relay delivers heartbeats that are arbitrarily old. Taken as a direct one, such a heartbeat unfences a broker that has exited, renews a session and thereby blocks the restarted
process's registration, or withdraws an exemption.

- Ignoring each state field of a relayed heartbeat would need a guard for every present and future field, and could not repair a state that a delayed direct heartbeat has overwritten.
- **One rule was chosen:** the heartbeat must equal the latest direct one, apart from an offset that is not lower. Otherwise it has no effect, and the refusal makes the broker send it directly.
  The same refusal restores the direct connection that the exit detector needs, after a failover or a reset.

A delayed heartbeat that passes this rule still counts once as a sign of life. If a child falls silent while its relay is paused, its suspicion can come up to one timeout after the relay resumes.
That needs two faults, and the child's lease has ended regardless, since it counts from the first send.

### Hedging

The first plan marked a slow relay as bad for a while, and sent directly meanwhile. A pause of the leader makes every relay look slow, so all brokers would then send directly,
which at 1,000 brokers saturates the link and keeps them there. Instead each route has at most one unanswered heartbeat, and is used again as soon as it has answered.

The delays are 80 and 160 ms rather than 120 and 240, so that the leader misses less than half a suspicion timeout. Beyond that it counts a broker as unresponsive.

A timer cannot hedge expansions, because the leader holds them for hundreds of milliseconds on purpose. They follow the heartbeats: when one overtakes a relay, that relay's proposals are sent again directly.

### Starting brokers

A fenced broker sent eight direct heartbeats a second while it recovered its logs. For a returning zone of 333 brokers that is 8,300 packets a second, or 42% of the link.
It has no lease to renew, so it now uses `broker.heartbeat.interval.ms` until it asks to be unfenced.

### Registration under overload

With 300 simulated brokers and three voters on one core, 35 to 47 brokers failed to register within 60 s in three runs. The controller registered about 20 a second, so a request waited longer than the attempt timeout of 2 s.
Each retry added a request and a record, and each response went to a closed connection. `ActiveControllerChannel` now doubles a request's timeout after each expiry, up to eightfold.
