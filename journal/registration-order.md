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

A stock broker that keeps its directory id still stays. Removing it after every crash would make the partition wait for all its replicas,
and for good after a rollback to stock controllers.
