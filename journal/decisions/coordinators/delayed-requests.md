# Requests that arrive after their own retry

## Problem

Below `transaction.version` 2, all transactions of a producer share an epoch. librdkafka, kafka-python and kafkajs use that protocol. One
interrupted link is enough: the client times out, closes its socket and retries, and its kernel delivers the first copy later.
Before the fix, 8 of the 9 cases of `DelayedRequestTest` failed: an aborted transaction was committed by an EndTxn or by a marker, an old offset
replaced a new one, and an InitProducerId fenced its own producer.

## What the clients do

| Client | After a timeout | After COORDINATOR_LOAD_IN_PROGRESS |
|---|---|---|
| Java | Closes the connection | Retries |
| librdkafka | Closes it, with the default `socket.max.fails=1` | Retries |
| kafka-python 2.3.0 | Closes it | Retries, but hangs after any error of TxnOffsetCommit |
| kafkajs 2.2.4 | Keeps it, so TCP keeps the order | Does not retry EndTxn or AddOffsetsToTxn |

We read the sources, and ran the last three while the coordinator moved away and back, between two transactions and inside one.
librdkafka and kafka-python got two refusals each and committed both. kafkajs failed with the refusal.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Drop a request whose connection has closed | The FIN can arrive after the request has run. Used only for clients that do not retry |
| Refuse every older connection for good | A client with a connection pool would never succeed |
| Refuse the first EndTxn on any other connection | Fails kafkajs after every reconnection and failover |
| Refuse an older connection once | Chosen. A second request of the same API proves that the client is alive |

The order is in memory, and survives reloads and consecutive leader epochs. Any other election above epoch 0 has missed what happened elsewhere,
so it distrusts all existing connections. That is a single fault too: a broker that was cut off gets its leaderships back while the client's kernel
still retransmits. A partition remembers 1,000 producers. A connection that is older than any evicted one's counts as unknown.

A consumer pipelines its commits, and the Java client's heartbeats follow a timer, so a second one of either proves nothing. The connection is
closed instead, and only if the commit lowers an offset or undoes a known rewind. Other changes are held once, as below, which lets a connection pool work.
The order is kept for each offset, because consumers without a member id share a group.

## Clients that do not retry

Distrust at every election would fail kafkajs and librdkafka's admin client after each move. Closing producers' connections at the election helped only
known producers, and hung kafka-python. So where the order is merely unknown, their request is held for 1 s, and admitted if its connection is still open.

| Client | Recognized by | What remains |
|---|---|---|
| kafkajs | Its request versions, and ApiVersions 2 with correlation id 0, or none | It keeps its connection after a timeout, so a hold proves nothing. A TxnOffsetCommit that lowers an offset therefore closes the connection; one that raises it is applied. It cannot continue after a failed EndTxn |
| kafka-python's TxnOffsetCommit | Its version, and its software name or no ApiVersions | A request that is delayed across a move or with its connection's setup, and whose FIN is over 1 s later still |
| OffsetCommit of Sarama | [Its software name, or no ApiVersions](../../bugs/transactions/T-070-sarama-rewind.md) | A commit that is delayed across a move or has no member id, and whose FIN is over 1 s later still |
| Sarama's InitProducerId | A version below 3, and no ApiVersions | As for kafka-python's TxnOffsetCommit |
| librdkafka without a member id | Its software name. A newer connection is the same client's if its first correlation id is at most 16 higher. A full receive buffer hides a FIN, so the broker reads ahead, and refuses a lowering commit with 1,000 requests behind it | A commit that is delayed across a coordinator's move, and whose FIN is over 1 s later still |

## Markers

A coordinator has up to 8 connections to a broker, so their age says nothing. Its correlation ids come from one sequence, which orders them. If the
retry went to another leader, the first leader has seen no later id, so it also refuses a marker whose connection has been idle since before its
election. Asking the coordinator about each marker would add a round trip to every transaction.

## Connections without a handshake

The order is that of acceptance. If a request is the first on its connection, and the handshake's last packet is delayed with it, the abandoned
connection can be accepted after its successor. kafka-python skips ApiVersions, so its first transaction request on a connection is refused once.
Such a connection's first commit cannot be refused, since the next connection would look the same. It is held if it lowers an offset, or if a
rewind is known or may have gone to another coordinator. That costs 1 s once for each such connection.

## What cannot be decided

A held request takes effect if its FIN is more than 1 s later still. Take two executions. In the first, a live kafkajs consumer reconnects,
commits a seek and waits. In the second, the same bytes come from a connection that was abandoned, and the network withholds its FIN and
any reset. The broker's inputs are equal for as long as the network likes, and the protocol has no message that a client must answer. The first
execution needs the commit applied within the client's timeout: after a refusal kafkajs drops the seek, and a repetition would arrive on a
connection that looks the same. The second needs it dropped. A longer hold only moves the bound, and delays every live client by as much.
A shorter one admits more delayed requests. So a client whose timeout is within the hold never gets its answer, if it closes each connection at that timeout
(expected to fail: `KnownCoordinatorBugsTest.answersAHeldCommitWithinARequestTimeoutOfOneSecond`).

Expected to fail: `KnownCoordinatorBugsTest.discardsAHeldCommitWhoseFinIsLate`. The simulator's scenario `shared-epochs` exercises
the refusals of producers' requests and of markers, but no hold.
