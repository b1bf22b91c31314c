# The order of abandoned changes

**Problem.** A client gives up on a change, closes its connection, and makes later changes through another broker. The first one then ran
([Q-480](../../bugs/quorum/Q-480-abandoned-change.md)): 16 of 16 times at a cut-off broker, and 4 of 9 times at a paused one.

| Option | Result |
|---|---|
| Only reset the connection of a cancelled change | Kept, but not enough. It misses a paused broker, and bytes that have left the host |
| Refuse a request from before its broker's last fence or suspicion | Not built. It misses one delayed connection and a cluster without suspicion, and depends on those timeouts |
| Refuse a request above some age | Not built. It is a time window, and refuses a lagging broker's changes in a burst |
| Confirm each request with its broker before it executes | Not built. It adds a round trip to every change |
| Compare with the connection's previous response, without an offset | Not built. A client that alternates between brokers would pay a round trip for each change |
| Compare every resend too, with the arrivals since its refusal | Built in "Compare every resent admin change with later arrivals", and removed. It is exact, but [starves a slower broker](#the-resends-window) |
| **Confirm only after a conflicting arrival** | Chosen (`ChangeOrder`) |

**Rule.** Before each send, the broker reads its metadata offset, and then polls the client's socket. So the client was still connected after every record below
that offset was written. The controller notes its log's end when a change arrives, whoever sends it and whether or not it writes a record. If a conflicting change arrived
at or after the broker's offset, the controller refuses, and the broker polls the socket again and resends at once. A waiting client sees no refusal.
A request of a client that connects to the controller has no offset, so the controller polls that socket itself if any recorded arrival conflicts.
A change of an earlier term needs no entry, because the poll follows the broker's knowledge of the epoch that [its connection names](forwarding-at-most-once.md).

| Change | Conflicts with |
|---|---|
| Configs | A change of the same resource's configs, and that topic's creation or deletion |
| Reassignment | One of the same partition, and that topic's creation or deletion |
| Topic creation | A creation or deletion of that name, and any deletion by id |
| Any other | Every admin change |

So a lagging broker's reassignments and config changes of different resources take no further round trip. No benchmark was run for this change.

**What cannot be ordered.**

- A request whose client's FIN has not reached the broker: the client keeps the connection, or the network delays both. The broker cannot tell it from a waiting client.
- A resend that arrives within 500 ms of its refusal is admitted without a comparison. Each further refusal doubles that time. Otherwise a resource that many clients change would have
  a conflict in every round trip, and starve the slower brokers. To break the order, the client must give up and send its later change within that time.
- A request that only reads and writes of records follow, if its bytes have left the broker's host before the reset. The controller sees neither.
- An automatic topic creation has no waiting client. After a conflict it is dropped only if that client has disconnected.
- A stock or 0.4.0 broker sends no offset, and such a controller ignores it.
- An authorizer plug-in that stores ACLs elsewhere makes its changes without the controller's handler.

## The resend's window

Eight clients changed one topic's config through two brokers for 10 s. A ninth did so through a third broker, whose Envelopes a proxy delayed by 20 ms. The runs alternated, on six cores of a busy machine.

| Rule | The ninth client's changes | Its longest | The others' changes |
|---|---|---|---|
| Admit a timely resend | 138; 134; 124 | 0.18; 0.24; 0.16 s | 3,743; 3,149; 2,578 |
| Compare every resend | 0; 4; 2 | A timeout at 10 s; 3.9; 9.6 s | 2,032; 2,224; 2,342 |

Deletions, elections, ACLs and quotas conflict with every change, so by reading they would starve in the same way during any rebalance.

When a conflicting change arrives while a resend is in flight, the controller has three choices. It can run both, which is the window, or refuse the resend again, which is the starvation.
Or it can hold the new change until the resend arrives. That was not built: one slow broker would delay every admin change of the cluster by its round trip, and a failed one by a timeout.
