# Reads from followers

## Problem

Clusters that use `replica.selector.class` would pay for traffic between racks after a swap. A follower's state is older than its
leader's, and must cause no wrong answer.

| Stock's follower | Consequence | Towline's follower |
|---|---|---|
| Answers OFFSET_OUT_OF_RANGE from its own log | Each client must know not to reset its position | NOT_LEADER_OR_FOLLOWER. The leader refuses a position, once its leadership is confirmed |
| Serves below its high watermark at once in a new epoch | After an unclean election, records that the leader lacks | Waits for a response without a divergence |
| Serves while it is out of sync | The consumer sees nothing new until its preference expires, 5 minutes in Java | Refuses outside the ISR, without a lease, or 2.5 s after the leader's last response |
| Serves consumers without a rack | They stay on a former leader | Refuses them |

The first version assumed that the error returns every client to the leader. With the controller paused, kcat on librdkafka 2.0.2
received nothing for the test's 2 minutes: it keeps its follower while the leader is unchanged. A refusal now also names the leader as
the preferred replica.

## The high watermark

A follower normally learns the high watermark with its next records, or after 500 ms, which would be its consumers' latency on a
quiet partition. With the selector, each commit ends the followers' polls, which up to doubles the replication round trips. Ending only
the polls of followers to which a consumer was redirected was considered and not built: the leader forgets that in a new epoch, while a
client can keep its preference. The cost in throughput was not measured.

The first version woke the session but did not mark the plan as urgent, so the poll went on; `FollowerReadTest` showed it.

## The rules as built

A follower serves committed records only, one network delay later than its leader. It answers `NOT_LEADER_OR_FOLLOWER`, with the
leader as the preferred replica:

- for an offset or an epoch that its log lacks, so that only a leader makes a consumer reset its position;
- outside the ISR, without a lease from the controller, and until its log has been matched with a new leader's;
- once its leader's response is 2 s overdue.
