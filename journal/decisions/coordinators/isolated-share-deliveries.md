# Isolating the last attempts of share records

## Problem

A consumer's crash counts against every record that it holds. Leaders on different brokers each gave it one suspect record at once, so those reached the delivery limit together
([T-466](../../bugs/transactions/T-466-fatal-record-archives-others.md)). Each leader sees the same: one record was delivered, and the session ended.

## Options

| Option | Result |
|---|---|
| Do not count a last attempt that ends with the session | Not built. A fatal record would never be archived, and any bound on the repeats is reached in step too |
| A random delay before a last attempt | Not built. The fetch waits at the second leader while the first one responds, so the member still gets both |
| Only the broker that the member id hashes to makes last attempts | Not built. A sole member that keeps running would never get those of other brokers |
| The group coordinator assigns only that partition to a member | Not built. It takes a heartbeat interval for each record, and a signal that stock's requests lack |
| The leader locks the member on all other brokers | Not built. It is the only exact option, but needs a new request between brokers, with deadlock resolution and leases |
| Brokers take turns by the wall clock, and use only a fetch that arrives in their turn | Chosen |

The Java consumer stops fetching from all leaders once one has returned records. So the arrival of a fetch shows that the member has nothing to process, apart from a race between `poll` and a response.
On one broker the rule is exact, since the broker knows the member's locks.

A slot has 300 ms, of which the last 100 ms are unused. Outside it, a fetch gets the other partitions' records, or an empty response after 50 to 150 ms.
A response at the slot's start would make a client with a long round trip miss every slot. A session's first 300 ms get no slot, because a restarted consumer first gets whatever ended it.

Only abandoned records wait: those whose lock has expired or ended with its session, and those of a loaded state. Otherwise an application that releases 1% of its records until their limit would stall at each.

## Numbers

With four fatal records on one of two brokers, release 0.4.0 archived 1 to 6 good records in each of three runs. With one fatal record and three brokers, it archived others in 3 of 12 topics.
With turns, no run of either case archived another record, and the consumer of the first case crashed 8 times. The lengths of the slot and its unused end were not varied.
