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
| Brokers take turns of 300 ms by the wall clock | Built in 24d99d6c, and replaced. [The wait grew with the cluster](../../bugs/transactions/T-520-suspect-records-wait-for-every-broker.md), and a prefetch or a clock's error broke the isolation |
| After a failed last attempt, ask the other leaders whether the member held locks there, and count it only if not | Not built. On a busy topic the member usually holds some, so a fatal record's attempts have no bound unless they are blocked as in the next two rows |
| The leader blocks the member on all other brokers | Built for last attempts in "Block a share member on every broker during a last attempt", and removed. It is exact, but a leader does not know the member's other leaders, so [it depends on every broker](#blocking-the-member) |
| Every session registers with the member's arbiter, which blocks the registered leaders | Not built. It is exact while the arbiter keeps its state, but the first delivery of every session would depend on another broker, also in groups in which nothing fails |
| An arbiter leases the member to one leader at a time, for suspect records only | Chosen |

## The lease

The arbiter is the unfenced Towline broker with the highest hash of group, member and broker id. The group's coordinator would do too, but it can be a stock broker, and would get all of the group's requests.
A leader requests the lease once for each fetch, while the member holds no lock there. It releases the lease at the acknowledgement, or when the fetch ends without such a record.

- A fetch isolates only in the turn of a partition with suspect records. Giving those partitions priority [starved the others](../../bugs/transactions/T-620-suspect-records-starve-partitions.md).
- The arbiter keeps no queue. A refused fetch delivers the other partitions or returns empty after 100 ms, and the consumer's next fetch asks again. A leader thus waits for nothing while it has the lease, so there is no deadlock.
- The end of a session releases nothing. Otherwise the next leader would deliver to the fetch that the crashed member has left there.
- A lease expires 10 s after its last renewal. That timeout only follows a failure, and compares no clocks of different brokers.
- While the arbiter does not answer, the member gets no suspect record, but gets those partitions that have none. The arbiter's fence moves its members to other brokers.
- An arbiter of release 0.4.0 answers with an error of the share session, which counts as a grant. During a rolling upgrade, the isolation thus holds only within each broker.

Only abandoned records need the lease: those whose lock has expired or ended with its session, and those of a loaded state. Otherwise an application that releases 1% of its records until their limit would stall at each.

The lease does not exclude other brokers' ordinary deliveries. With one fatal record that is enough: it gains a count at each crash, so it is a suspect by the time that those crashes have brought another record to its last attempt.
A record that has failed for other reasons can still meet a new fatal record, which stays open in T-466.

## Numbers

With four fatal records on one of two brokers, release 0.4.0 archived 1 to 6 good records in each of three runs. With one fatal record and three brokers, it archived others in 3 of 12 topics.
With turns, and with the lease, none of three runs of either case archived another record.

In the simulator, a consumer crashed three times with 500 records, and the next one got them in 10 deliveries:

| Design | Fetches with 4 brokers | With 24 brokers |
|---|---|---|
| Turns | 52 | 396 |
| Lease | 10 | 10 |

## Blocking the member

Before a last attempt, the leader told every Towline broker to stop its deliveries to the member, and waited until none had a lock of it. That passed the expected-to-fail test of T-466.
In the simulator, a member then took 100 last attempts from one broker, while another had a new record for each of its polls. Times are simulated.

| Brokers | Lease | Lease and block |
|---|---|---|
| 4 | 9.7 s and 200 signals | 14.9 s and 946 signals |
| 24 | 5.5 s and 200 signals | 20.1 s and 7,053 signals |
| 24, and one that leads neither partition gets no signal | 5.5 s for all 199 records | 1 record in 60 s |

One failed link between two brokers thus stopped the member on all of them. Counting a timeout as consent would end the exactness, and still stop it for 5 s at each attempt.
With a delivery limit of 2, every abandoned record is a last attempt, so one crash with 500 records would take 300,000 signals at 300 brokers.
