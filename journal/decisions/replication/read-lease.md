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
A Fetch without it waits for a confirmation. After a failed one, every consumer's Fetch is refused at once, which includes share groups.

The successor counts from the time at which it applied the election, which follows the former leader's last valid confirmation. It waits only if an assigned replica
has not followed the deletion, or a replica was just removed. Like the other leases, this relies on the rates of monotonic clocks.

**Limits.** A stock or 0.4.0 successor does not wait, which leaves the lease's duration. A share fetch does not wait for the lease, so it is refused only once a confirmation has failed.
The latency of the first Fetch was not measured; it is the round trip of ListOffsets.
