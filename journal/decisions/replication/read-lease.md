# A read lease for deposed leaders

**Problem.** A leader that is cut off served records that its successor had deleted ([R-202](../../bugs/replication/R-202-deposed-leader-serves-deleted-records.md)).
It gets no message, so it cannot tell that case from an outage of its followers and the quorum. One side must wait.

| Option | Result |
|---|---|
| DeleteRecords waits for fenced replicas | Not built. No deletion would succeed while one replica is down, and Kafka Streams deletes continuously |
| Confirm every Fetch | Not built. It costs a round trip for each delivery, and doubles the followers' requests |
| Refuse every Fetch while the periodic confirmation fails | Alone it leaves 3 s after the cut, and 3 s after the first Fetch of a partition without consumers. Release 0.4.0 rejected it for that |
| Serve under the broker's heartbeat lease | Not built. A broker whose metadata lags keeps that lease after a reassignment has removed it |
| **Serve for a fixed time after a confirmation began, and let DeleteRecords outwait that time** | Chosen |

The lease lasts 3 s, or 2 s more than the [idle interval](idle-traffic.md), so the periodic confirmation renews it and a steady consumer never waits.
A Fetch without it waits for a confirmation. After a failed one, every consumer's Fetch without the lease is refused at once, which includes share groups.

The first design needed a full confirmation, so the failure of one node that was a follower and the only voter stopped all reads ([R-580](../../bugs/replication/R-580-one-failure-stops-reads.md)).
A confirmation that the controller has not answered within 1 s now renews the lease if only one replica is missing. The end of a partition still needs the full one.

| Rule for missing replicas | Result |
|---|---|
| Fewer than the minimum ISR | Not built. One failure would still stop reads under a minimum of 1, and under 3 a leader that is cut off alone would serve |
| Any one | Not built. With two replicas and a minimum of 1, R-202 would return whole |
| One, if the known minimum ISR is at least 2, or if the quorum may depend on it | Built. A lowered minimum, or that exception, let the successor delete alone |
| **The same, and a successor without any follower acknowledges no deletion** | Chosen. Of two replicas, only a required voter may be missing, so other successors need not wait. Registrations stand for the voters, so under a minimum of 1 a removed controller must be unregistered |

The successor counts from the time at which it applied the election, and from each follower's first fetch, which follow the former leader's last renewal. It waits only if an assigned replica
has not followed the deletion, or a replica was just removed. Like the other leases, this relies on the rates of monotonic clocks.

**Limits.** A reassignment ends a sole successor's wait. A stock or 0.4.0 successor does not wait, which leaves the lease's duration. A share fetch does not wait for the lease, so it is refused only once a confirmation has failed.
The latency of the first Fetch was not measured; it is the round trip of ListOffsets.
