# Keeping stock brokers safe

Four Towline choices were checked against stock's controller and Raft code, but not against its broker. Each harmed a stock cluster.

## The early snapshot (W1)

A paused stock leader lost its replica, got a snapshot on waking, and kept acknowledging `acks=1` records: 5 of 5 were lost.
Stock's snapshot load never stops a removed replica. A stock leader causes the same only once the log is deleted.

| Option | Result |
|---|---|
| No early snapshot | A restarted broker replays 3 million records |
| Only for brokers that registered as Towline | The same for stock brokers. The Raft layer would need the image, and a node that was swapped back fetches before it registers |
| Only for fenced or unregistered brokers | The paused broker is fenced |
| **Only if Fetch v18 has high watermark -1** | Stock publishes nothing before it knows a high watermark, and never forgets one. Stateless |

The first plan combined the second and last options, so that a running Towline broker still got its snapshot. That needs no node
kind: a Towline observer reports -1 while the leader's last reply was over 32,768 records ahead. The field only makes a leader
answer at once, which it does anyway then. The cost is one reply of log before the snapshot. Stock 4.0 and 3.9 have no v18 and
replay the log, as does a running broker of an earlier Towline release.

## Transactions (W2)

A Towline broker beside stock brokers served aborted records, and compaction let them supersede committed ones.

- A refusal in the controller does not work under stock controllers, and the response has no message field.
- A check after the registration leaves a fenced broker, to which controllers assign replicas.
- So the broker checks before it registers. It must catch up first, unless its directories show an earlier registration.
- Refusing a stock broker that joins Towline brokers would close the only way to move data back to stock, and refusing a member's
  restart would take its partitions offline. Both stay possible. The data is protected where it would enter: a follower copies no
  transactional batch, so it leaves the ISR before the batch can commit. That also covers two brokers that register at the same time.

Compaction ignores the keys of transactional batches that an earlier release copied. Hiding those batches from `read_committed`
consumers would need a transaction index or a scan of each zero-copy read, and was not built; the changelog has the step.

## The minimum ISR (W15)

Enabling eligible leader replicas stores a cluster default. The controller cannot see the brokers' files, so it stores what a stock
controller would once a stock broker is registered. Refusing until the operator sets a default would fail a request that works on stock.

## Fast fencing (A5)

A new leader probed one listener 160 ms after its election, before a stock broker's next heartbeat. A stopped proxy then looked
like a dead process. Now every listener that ever accepted must refuse. Requiring all registered listeners would disable fast fencing
wherever one is unreachable from the controllers. With a single, proxied listener only time helps: the new leader waits 5,120 ms for
a stock broker (a 2 s fetch timeout and a 2 s heartbeat interval), 640 ms for a Towline broker, and 160 ms for the previous leader's own
Towline broker. These delays are derived, not measured, and apply only to a broker that dies during a failover. A dead broker
behind a proxy that still accepts is left to its lease.
