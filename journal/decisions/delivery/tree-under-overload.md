# The relay tree when the leader is unreachable or overloaded

## Problem

The leader hands over if more brokers ask a follower for it than reach it. Under the tree, 15 of 16 brokers did neither, and their relayed heartbeats stood in
for a contact. That was wrong in both directions ([Q-645](../../bugs/quorum/Q-645-relayed-heartbeats-prevent-handover.md)).

## Options

| Option | Result |
|---|---|
| A relayed heartbeat says whether its broker reaches the leader | Not built. The broker must test its route to know that, and the count would still depend on the controller thread |
| Count only the relays | Not built. A child asks a follower only when it fails, so the sides have different populations: 672 brokers that asked once outvote 42 relays for 4 s |
| **Every broker asks the leader twice a second** | Chosen. Simulated with seven brokers, the handover takes under 4 s in all three delivery modes, instead of 20 to 30 s |

A child's request does not wait, so a commit wakes no child at the leader. Its response is not compared with the relay, which is two hops behind.
A false suspicion must then be cheap, so a broker that suspects the leader keeps fetching from its sources.

## The other reasons for a handover, in a zone's loss

| Reason | Result |
|---|---|
| `slow_link` | A dead voter never has a late Fetch, so a bare majority starts no measurement. With all voters running, pausing followers caused a handover ([Q-760](../../bugs/quorum/Q-760-handover-to-pausing-follower.md)) |
| `disk_stall` | Unchanged. With a bare majority, a write of 3 s causes a handover that cannot help. The leader cannot tell a dead voter from one that lacks only the link to it |
| Dead brokers | They ask nobody, and count on neither side |

## Which way a broker moves

With three voters, a zone's loss leaves one follower, which every commit needs. It serves 42 relays, and half of the 630 children have lost their second relay, so it is their hedge.
Whenever its link is saturated the relays lag it, and each child that then moves to it lengthens that lag. A zone's return has the same loop between the followers and the leader.
[Q-761](../../bugs/quorum/Q-761-overload-moves-brokers-to-the-voters.md) breaks both: a broker moves toward the leader only from a source that makes no progress, or from a follower that lags while the broker has no backlog.
That rule also kept a broker on a follower with a slow link, so [Q-762](../../bugs/quorum/Q-762-backlog-keeps-a-slow-source.md) adds a limit for one response.
