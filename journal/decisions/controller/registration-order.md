# Ordering a broker's registrations

## Problem

A BrokerRegistration of an ended process can arrive after its successor's. If the successor has no lease at that time, before its first
heartbeat or while fenced, the controller replaced it, and it got STALE_BROKER_EPOCH until a restart. The simulator restarted it.

## Options

| Option | Problem |
|---|---|
| A lease from the registration on | Does not cover a fenced broker or a controller failover, and delays the restart after a crash during start-up |
| The broker registers again | Its stores, fetchers and ISR proposals all hold one epoch for the life of the process |
| A timestamp in the incarnation id | Depends on clocks |
| **The request names the registration that it replaces** | One more request at an unclean restart; no effect under a stock controller |

An ended process cannot know its successor's epoch. A broker without a verified disk must not claim that epoch's records, so it sends
`-2 - epoch`, and only after a Towline controller's refusal. The simulator now fails if a running broker's registration is replaced.

## Found on the way

Without the ELR feature, a stock broker stayed the last in-sync replica after its disk was replaced. A first scripted test showed no
election, because the replica's directory counted as offline. Real 4.4.0 and 3.9.1 brokers then assign the replica to the new directory,
lead with an empty log, and the records are lost. Such a replica now leaves the ISR, and a log comparison elects.

A stock broker that keeps its directory id stays in the ISR, but [also needs a comparison](../../bugs/migration/M-007-restored-stock-broker.md).

## The rules as built

| Event | The broker is fenced |
|---|---|
| Its process ends | At once: its heartbeat connection closes, and every registered listener that used to accept refuses. A restart can register immediately |
| Its process ends during a controller failover | By the same probe, once a live broker would have sent a heartbeat: 640 ms after the election, 160 ms for the previous leader's own broker, and 5 s for any stock broker |
| Its process ends while the controllers are down | When its restarted process asks to register the same address, and that address still refuses |
| Its machine or network fails, or it hangs | After `broker.session.timeout.ms` (9 s) without a heartbeat. A Towline broker's partitions [move after 600 ms](../../../docs/operations/slow-brokers.md) |
| Controlled shutdown | When it leads nothing and every active broker has applied that change. A restart can register immediately |

A heartbeat renews its lease on arrival, however busy the controller is. Time in which the controller was paused does
not count, and a new active controller grants every unfenced broker a full lease. So where only the lease decides,
elections less than 9 s apart keep a dead broker unfenced, and its restarted process waits.

A delayed registration of an ended Towline broker cannot replace its successor's. The request must name the registered epoch: as its
previous epoch, or as `-2 - epoch` if the broker cannot vouch for that epoch's records. With a stock controller or a stock broker, a
delayed request can replace a registration that has no lease, and that broker must then be restarted.
