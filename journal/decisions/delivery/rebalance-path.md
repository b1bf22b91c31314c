# The path of a rebalance's request and of a move

## Problem

On 300 real brokers a forwarded request of 1,000 moves took 37 ms, where [its limit](../../measurements/where-time-goes.md#the-limit) is 11.5. A move then waited 79 ms for its copy and its ISR change. Neither had been traced.

## Method

Three controllers and six real brokers ran beside 294 registered ones, with 122,400 partitions, on one machine of 32 cores. Java's admin client sent 25 requests of 1,000 moves, 500 of them among the real brokers,
under a producer and 80 config changes a second. A driver sent the registered brokers' heartbeats and ISR changes. A patched build logged a timestamp at each hand-off. Neither the driver nor the patch is committed.

**This has no network delay, no relay and no starved machine,** so it shows the processing in a request, and understates every wait for another node. The driver read no record back.

## Where the time goes

The figures are means in ms over a cluster's first three rebalances, for the two clusters on a quiet host.

| Phase of a request | Before | After |
|---|---|---|
| The client builds it, and the broker decodes it | 2.0; 2.1 | 2.0; 1.9 |
| The broker confirms its client and sends the Envelope | 0.7; 0.8 | 0.4; 0.5 |
| The controller decodes it and checks its order | 1.0; 1.6 | 1.2; 1.1 |
| It waits for the controller thread | 3.9; 3.8 | 3.0; 3.3 |
| The handler and the encoding | 6.0; 7.1 | 6.9; 7.1 |
| Compression and the commit, until the controller thread sees it | 4.6; 4.7 | 4.7; 4.5 |
| The response reaches the broker | 1.1; 1.5 | 0.9; 1.0 |
| The broker waits for its own replay | 2.7; 3.1 | 2.6; 3.1 |
| The client decodes it and completes 1,000 futures | 2.5; 2.5 | 2.3; 2.4 |

A request takes 25 ms without any network, so twice the limit cannot be reached by removing waits. The controller thread has 10 ms of it, and the client 4.5.
The [ordering of requests](../controller/abandoned-changes.md) costs under 1 ms, so it explains at most 3 ms of the 128 by which [a rebalance of three requests](../../measurements/cost-of-loss-fixes.md) seemed longer.

**A move has no timer or backoff.** Its target opens the replica, copies it, syncs it and is proposed for the ISR within 5 to 6 ms. It is complete after 43 to 47 ms. The rest is two waits for a batch
of completions: one for the leader's previous AlterPartition, and one for its own. Those batches [are paced](last-broker.md#the-cost-of-each-commit-and-of-idle-time) by the brokers' delay, because each costs every broker a fetch and an image.

## Designs

Each row is the median (range) of the second and third rebalance in three clusters, in ms. The designs alternated. One cluster of each row ran while the host was busy, and has the maxima of the first two.

| Design | Duration | A small change's p99 | Verdict |
|---|---|---|---|
| Before | 657 (586 to 1,030) | 39 (33 to 57) | |
| A request passes the waiting completions once | 636 (566 to 774) | 34 (26 to 47) | Kept; see below |
| That, the client's check before the forwarder's thread, and [cheaper replay](packed-image.md#prefetching) | 585 (547 to 647) | 30 (25 to 41) | Kept |
| That, and the broker replies at the commit and delays its reads instead | 522 (475 to 645) | 27 (22 to 35) | Rejected |

The ranges overlap. On the quiet host alone, the first and third rows are 610 and 573.

**Passing the completions.** A batch had the waiting completions first, so the controller thread executed and compressed 2,000 records before a request's append, and its broker replayed as many before the reply.
They now follow the request's commit, while the client prepares the next one. In the table the registered brokers reported no delay, so few completions waited.
With a reported delay of 30 ms, the median request's append followed 985 records instead of 1,890, its own included. A rebalance then took 1,181 ms (960 to 1,570) against 1,438 (1,100 to 2,337), and a small change's p99 was 73 (57 to 91) against 95 (63 to 210).
Those are nine rebalances each, in three alternating clusters on eight cores of a busy machine whose load fell meanwhile. One earlier pair, with 20 times the real moves and a delay of 60 ms, showed no gain. The number of batches did not rise.

**The client's check** started on the forwarder's thread, went to the client's event loop and came back. It now starts on that loop. It is repeated if the change has waited for a connection or the leader has changed, since it must follow
the broker's knowledge of the epoch. The forwarder's thread also has the [metadata threads' priority](last-broker.md#thread-priorities), which was not timed alone.

**Replying at the commit** is the commit "Delay reads instead of the reply to a forwarded change". It saves the 3 ms of the broker's replay, and more behind a relay. It is the only design that frees a small change's p99 from a
slow relay and a slow replay, which stock does not wait for. But the broker would no longer have a change when it replies, which is documented. A lagging broker would hold its producers' Metadata requests, and their records behind them.
And a broker that is elected just before a topic's config change could accept a record under the old config after it has acknowledged the new one.

## What stands in the way

| Obstacle | Measurement | Tried |
|---|---|---|
| The controller thread needs 6 to 7 us for a move's start, where the limit assumes 3 | Its profile is flat. Applying the record has 14%, the election rules 9%, compression 5 to 13%, and the minimum ISR, the balancer's stored move and the indexes' compaction 4% each | Prefetching a request's partitions: 5,250 to 11,525 ns a record, against 4,589 to 8,757 without it. A reused zstd context at level 1 saves 0.1 to 0.2 ms a batch. Neither is kept |
| A cluster's first rebalance runs cold code | It takes 834 and 932 ms, against 610. The controller thread then spends 35% of its time outside C2's code, and later 17% | Only the [JVM options](packed-image.md#jvm-options). A training run with forwarded, scattered moves is not built |
| A small change waits for the step in progress, and again when its commit arrives | It takes 13 to 16 ms at the median during a rebalance | A request is atomic, so its step is not divided. Answering from the replay thread is not built |
| The acknowledged p99 on real machines includes the forwarding broker's lag | There the median broker's p99 is 151 ms, and a produced record's 187 | The rejected design above, and the forwarder's priority |
