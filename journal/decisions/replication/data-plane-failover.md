# From an election to the first acknowledgement

## Problem

After a broker stops, a partition accepts `acks=all` writes again only when the new leader, its
followers and the client all know of the election. They learn of it in any order.

## The follower is in a long poll

A follower that already fetches other partitions from the new leader cannot add one until its poll
ends, up to 500 ms later.

| Option | Verdict |
|---|---|
| Reconnect | A TLS and SASL handshake with every peer on each topic creation |
| A second, pipelined request ends the first | The server handles only Produce out of turn, and two responses in flight can carry the same records |
| The leader ends the poll when it is elected, and keeps the next ones short | Chosen: no change on the wire |

The polls first doubled in length. A log of one shutdown then showed a follower's first truncation
57 ms after it had applied an election that it saw 32 ms after the leader: doubling can add as much
as the skew itself. A poll now lasts a quarter of the time since the election. That change was not
measured alone. A follower that is ahead of its leader retries after 2 ms, doubling.

## The client is ahead of the new leader

The old leader's hint can arrive before the new leader has applied the election, and a Java client
then backs off for 100 ms. So a broker holds such a request for up to 100 ms, unless it led that
partition recently, which marks the client as behind. Longest produce latency around four SIGTERMs,
Java producers, both clusters at once at a load average of 60: 181, 255, 328 and 522 ms without the
wait; 192, 286, 304 and 323 ms with it. That is no measurable gain at this noise. It stays because it
removes a 100 ms step that a quiet machine would show; applying 600 elections took 20 to 53 ms.

## A wrong guess: the high watermark can follow later

Followers got the high watermark only with their next records. A test with two replicas killed the
leader just after its last acknowledgement, and the record stayed unreadable: the survivor was below
`min.insync.replicas`, where the high watermark must not move, and had never learned the last value.

| Option | Verdict |
|---|---|
| The survivor exposes its whole log | It may hold records that the old leader never synced. If that one is elected next, a consumer has read a record that no longer exists |
| Always send the high watermark at once, as stock does | Doubles the round trips, and only shortens the window |
| At the minimum ISR size, acknowledge after the followers have it | Chosen. One more round trip, only while the next failure would stop the high watermark |

The follower's next request in the session is the confirmation, so nothing changes on the wire.

That relies on a follower's removing a partition from the session when it cannot apply a response. Reading the code found
a hole: if the sync of another partition outlasted the 2 ms backoff, the retry cancelled the removal, and the leader
acknowledged a record whose commit the follower did not know. A retry now waits until the removal has been sent.
`failedFetchDoesNotConfirmTheHighWatermark` reproduces it.

## A leader that lost power

Its machine never closes the connection, so a follower's poll waited for its 30 s timeout even after
the broker had come back and been elected. A follower now reconnects when the leader's broker epoch
differs from the one that it connected to.

## A wrong guess: five batches in flight

Producer state kept five batches, as stock's does. The fault harness then found 212 records stored
twice. The Java producer's limit is per connection: five batches sat unanswered on the old leader,
which had replicated them, and five newer ones reached the new leader and pushed them out. Their
retries were refused as out of order until the client gave up, took a new epoch and sent them again.

Keeping ten batches would only move the limit. An entry now counts the contiguous sequences that it
has seen, and answers an older retry within them with `DUPLICATE_SEQUENCE_NUMBER`. That is safe only
if truncation leaves the count exact, and the same wrong guess was in the truncation code. So an
entry now keeps every batch back to a committed one.

## A registration without a response

A fault run on separate machines at a83dc35 left 12 partitions offline with every disk intact. The leader appended all four brokers'
registrations and resigned before it answered, and the brokers were killed. Each then reported the epoch before that registration, which
means lost records, so the ISR and the ELR became empty. We had documented this window as too short to matter. It lasts as long as the
quorum has no leader.

| Option | Why not |
|---|---|
| The controller accepts any older epoch from a broker that was never unfenced | The metadata does not keep the epoch before, and a stock leader would not do it |
| Derive the incarnation id from the previous epoch | A restored copy would pass as a retry |
| Store a random id until the new epoch is durable (chosen) | One more sync at start-up. It needs nothing new from the controller |

With several log directories, a crash between their writes of the new epoch still counts as a loss. The simulator models registration
instead of running it, so only `InterruptedRegistrationTest` and the fault harness cover this.
