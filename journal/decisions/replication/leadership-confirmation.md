# Confirming a partition's leadership

## Problem

A leader that was cut off from the other nodes, but not from clients, kept answering. A minute after its successor had
acknowledged records, it gave a short end offset, OFFSET_OUT_OF_RANGE for an acknowledged offset, and
OUT_OF_ORDER_SEQUENCE_NUMBER. Consumers rewound, and in one fault run a producer raised its epoch and stored 12 records twice.

## Options

| Option | Verdict |
|---|---|
| A lease from heartbeats | Free, but relies on clocks, and an election does not wait for a lease |
| Commit a record | Coordinators did this. It uses up offsets, and fails below the minimum ISR |
| Ask the controller every time | A metadata commit for each round, and no offsets during a controller failover |
| Any Fetch that arrives after the request | Unsafe: it may have been sent before |
| **A round trip to each possible successor, or else the controller** | Chosen |

Only the last was built for the data plane; the others were rejected by reasoning.

## Why it is sufficient

The ISR grows only by a leader's proposal. The first other broker to act as leader is therefore in this leader's ISR, its pending
proposal or the eligible replicas. With unclean elections, or below the minimum ISR, where a log comparison can elect, it can
be any replica. A follower raises its session epoch only on a response. If the request that follows a response still has the
partition in this epoch, that follower had not led before the response was sent. The proof uses only the fetch session
protocol, so followers need no new code.

The controller is asked with an AlterPartition of partition epoch -1. It changes nothing, and its error shows whether the leader
epoch is current. Proposing the current ISR instead could complete a reassignment, or be refused for a fenced member.
Stock 4.4.0 and 3.9.1 controllers give the same error, but without confirming their own leadership.

## Cost

ListOffsets for the end offset, one request at a time on loopback, three replicas, three alternating runs. The load average of the
32 cores was above 200, so the p99 values mostly show scheduling delays.

| Partitions | 51e5617, p50 (p99) ms | Confirmed | Confirmed, followers on 51e5617, one run |
|---|---|---|---|
| 1 | 0.05 (0.2 to 2.3) | 0.33 to 0.37 (5.1 to 9.6) | 0.39 (10.2) |
| 1,000 | 0.40 to 0.58 (10 to 19) | 1.9 to 2.3 (12 to 13) | 3.4 (21) |

Two earlier runs had medians of 0.55 to 0.71 and 4.9 to 5.5 ms. Successful Produce and Fetch requests do not wait.

## What went wrong

- An incremental Fetch omits idle partitions, and a replica becomes leader before its removal reaches the fetcher's thread.
  For that moment a successor still vouched for its predecessor. The fetcher now checks an election counter before each
  request. A follower on 51e5617 keeps this window, which lasts for the rest of one metadata update.
- A refusal carried a leader hint from the same outdated metadata, which named the refusing broker. An unconfirmed leader omits it.
- The high watermark of a successful Fetch is an end offset too: librdkafka reports the end of a partition from it. Confirming
  each Fetch would double the followers' requests. Consumed partitions are confirmed once a second in the background instead.
- The simulator caught both planted bugs only at seed 339. With a fault that leaves a broker reachable only by clients, it
  caught them at seeds 57 and 244.

## End of file

librdkafka signals the end of a partition when a response's end offset equals its position, and `kcat -e` then exits. For about 3 s an
isolated, deposed leader gave that response to a consumer that had started after its successor's writes.

| Option | Verdict |
|---|---|
| Confirm every response with a partition at its end | A fetch without a session lists its idle partitions each time, so most deliveries would wait a round trip |
| Confirm only responses without records | Misses a partition that ends while another has a backlog, and every idle poll ends the followers' polls |
| Report no high watermark until confirmed | Breaks the clients' lag metrics |
| **Confirm once for each connection and read of a partition** | Chosen. A read ends when a response omits the partition, or after 250 ms without a request |

A later end on that connection is at least the confirmed one. The cost was not measured; a scripted test asserts which responses wait.

## The rules as built

| Request | Answers that wait for the proof |
|---|---|
| ListOffsets, OffsetForLeaderEpoch, DeleteRecords, DescribeProducers | All, except a follower's ListOffsets with a leader epoch. A follower describes its own producers without one |
| A consumer's Fetch | `OFFSET_OUT_OF_RANGE`, a diverging epoch, and the first response at the end of a partition, which librdkafka reports as end of file. After 250 ms without a Fetch, the next one counts as the first |
| Produce | Sequence and epoch errors, and refusals by the topic's settings |
| Group and offset requests | All that do not wait for a commit of their own |

The leader ends the polls of the followers that could be elected, and their next fetches are the proof. One round trip serves all
partitions and waiting requests. If a follower is silent for 100 ms, the leader asks the controller. Without a proof in 2 s, the answer
is `NOT_LEADER_OR_FOLLOWER`, or `NOT_COORDINATOR`. Like an acknowledgement, the proof does not cover an unclean election by an operator.

Partitions with consumers are also confirmed once a second. While that fails, a Fetch gets
`NOT_LEADER_OR_FOLLOWER`, so consumers leave an isolated leader after about 3 s. Each confirmation renews the [read lease](read-lease.md).
