# One rule for replacing a live leader

## The problem

Only reassignments and the balancer waited for a leader's approval, and only the balancer's planner and full disks looked at the exemption. Returns, periodic elections and an operator's
elections did neither. A rolling restart of three brokers with 20 ms between them lost 85 of 87,964 `acks=1` records ([R-340](../../bugs/replication/R-340-return-loses-acks-one.md)).

**The rule:** a live Towline leader loses a partition only by its own handover or after its lease has ended, and no optional move takes an exempt broker's leadership.
`LeaderRelease.decide` applies it inside `PartitionTransition`, so it sees the state of the record that changes the leader. A caller only names the cause, and repeats its event.

## The handover for an election

| Option | Records added | Result |
|---|---|---|
| The balancer's: list the leader as removing, and store a move | 3 for each partition | Rejected by reading. A rack's return would show as 40,000 reassignments, block the balancer's plans, and lose replicas if a controller were rolled back meanwhile. It also elects only the first replica, and a full disk needs another |
| Withhold the lease, and elect once it has ended | 0 | Rejected by reading. That stops new unreplicated acknowledgements, but does not show that the ISR has the earlier ones. A broker without a lease also refuses follower reads |
| A bit in the heartbeat response | 0 | Rejected by reading. Responses and metadata arrive in any order, so a successor's response could end the handover before the broker has applied the election |
| **A request for the whole broker in the metadata log, approved in a heartbeat** | 2 for each broker | Chosen. The request's removal follows the elections in the log, so no timing matters |

While a broker has a request, `acks=1` waits for the ISR. It approves once no earlier record is missing there. The request's id is its offset, so a delayed approval counts for no later one.
The controller removes a request after 2 s without an election that needs it.

The same restart then lost 0 of 118,621 records. Reassignments keep their own handover, an AlterPartition for each partition, so a rebalance has no further record or request. Its completions
make one more map lookup. The fleet benchmark was not repeated.

## What it costs

- An election waits for one commit, one heartbeat and the next poll, about 0.1 to 0.3 s. A rack's return at 1,000 brokers adds two records and two direct heartbeats for each of the other brokers.
- `acks=1` has the latency of replication on the whole broker during its handover, and for 2 s more. If a stock or 0.4.0 controller takes over just then, that lasts until the broker restarts or a current controller leads.
- One partition whose ISR member stalls delays all of that broker's elections until the member leaves the ISR. An operator's election fails after 10 s, also for a leader that is cut off and not suspected.
- A topic stays unbalanced while kafkajs or transactional kafka-python uses it. The first version [held all topics](../../bugs/replication/R-603-kafkajs-prevents-returns.md) of such a broker.

## Which moves are optional

Returns, the periodic election, full disks and balancing are. Drains, repairs, and an operator's reassignment or election are not: each is the way to move a leadership on purpose, and an
exemption can last for as long as the client runs. A balancing copy whose original replicas have fallen below the minimum ISR completes, because its revert would delete a needed copy.

A broker's exemption is unknown to a new controller until its first heartbeat, and an optional move waits for that.

**Wrong guess:** that withholding a return could harm no client. The preferred coordinator held kafka-python's offset commit for up to 120 s, until the return, and the client's timeout of 30 s is fatal.
It now disconnects after 25 s. That limit had failed before ([T-35](../../bugs/transactions/T-035-kafka-python-after-pause.md)) because the coordinator later returned, which the client's commit at the current one now prevents.

## Limits

A stock or 0.4.0 leader answers no request, and is replaced as before. The exemption of a 0.4.0 leader is respected. A client that starts within one heartbeat of an election is not yet reported.
