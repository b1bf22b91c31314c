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
| kafka-python 2.3.0 | Closes it | Retries |
| kafkajs 2.2.4 | Keeps it, so TCP keeps the order | Does not retry EndTxn or AddOffsetsToTxn |

We read the sources, and ran the last three while the coordinator moved away and back, between two transactions and inside one.
librdkafka and kafka-python got two refusals each and committed both. kafkajs failed with the refusal.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Drop a request whose connection has closed | The FIN can arrive after the request has run |
| Refuse every older connection for good | A client with a connection pool would never succeed |
| Refuse the first EndTxn on any other connection | Fails kafkajs after every reconnection and failover |
| Refuse an older connection once | Chosen. A second request of the same API proves that the client is alive |

The order is in memory, and survives reloads and consecutive leader epochs. A coordinator that returns to a broker has missed what happened elsewhere.
That is a single fault too: a broker that was cut off gets its leaderships back while the client's kernel still retransmits. It takes all existing
connections of a known sender for older ones, and for any other sender those from before its resignation. The first version did so at every reload,
which cost kafkajs its open transaction. The coordinator now closes each known producer's latest connection at a return, and kafkajs opens a new one for its next request.
It is still refused if it has replaced that connection during the absence, or has an unused one from before it.
The first load in a process needs no such rule. A partition remembers 1,000 senders; an evicted one costs at most a retry.

A consumer pipelines its offset commits, so a second one proves nothing. Its connection is closed instead, and only if the commit lowers an offset.
A delayed commit can therefore still raise an offset that its client has since lowered on purpose.

## Markers

A coordinator has up to 8 connections to a broker, so their age says nothing. Its correlation ids come from one sequence, which orders them. If the
retry went to another leader, the first leader has seen no later id, so it also refuses a marker whose connection has been idle since before its
election. Asking the coordinator about each marker would add a round trip to every transaction.

## Not covered

The order is that of acceptance. If a request is the first on its connection, and the handshake's last packet is delayed with it, the abandoned
connection can be accepted after its successor. That needs a reconnection, a delay, and a client that skips ApiVersions.
The simulator's producers use version 2, so no seed exercises these rules.
