# A replica without the producer state of removed batches

## Problem

A replica derives its producer state from the batches that it copies. For deleted or compacted batches it depended on its leader alone, and a stock leader supplies at most an approximation.
Seven bugs had that cause: T-55, D-48, D-55, D-56, D-58, M-30 and M-33. In their tests another Towline replica often had the exact state, and nobody requested it.

## Options

| Option | Verdict |
|---|---|
| Elect an incomplete replica last | Not built. It needs a signal to the controller and durable state there, a stock controller ignores it, and a preferred election or a reassignment must override it |
| Stay out of the ISR until the state is complete | Not built. With only stock peers it never is |
| Replay the log on a peer's start state | Existed for lost state files. It reads the whole log, needs a peer with a suitable start offset, and restores no open transaction or compacted batch. Removed |
| **Merge each peer's state for each producer, in either role** | One request for each Towline member of the ISR, and no disk read. Chosen |
| Delete the approximation from DescribeProducers | Rejected. With only stock peers it turns a silent duplicate into an error, and it is the only source of the coordinator epochs that prevent T-55's loss |

## Rule

- The state stores the offset below which batches may be missing (`MissingBatches`). A restart at a stock leader's start offset, a gap in a copy from stock, a truncation below the start offset and
  a recovery without a state file set it. A follower inherits it from its leader. It ends after `producer.id.expiration.ms`, when the missing entries would have expired.
- Such a replica requests the state at its high watermark from each Towline member of the ISR, until one is complete. Both logs must be prefixes of the leader's in the same epoch.
  So they share all batches below that offset, also after an unclean election.
- For each producer the later entry wins, and gains the other's earlier batches and coordinator epoch. A deleted open transaction is adopted unless this log has a later marker.
  An incomplete peer's state is merged too, since it may have replicated for longer.
- A new leader answers producers' batches and markers with `NOT_ENOUGH_REPLICAS` until those peers have answered or left the ISR. The wait ends after `replica.lag.time.max.ms`,
  so that a link which fails in one direction cannot stop writes. A follower has usually finished before its election.

## What has no fix

If no Towline replica has seen a batch and stock has removed it, the copy gets the same responses as in a history without that batch, in which it must store the batch or accept the marker.
Stock has no request that returns its cached batches. DescribeProducers needs `Read`, and has only the last sequence and the epochs. A stock replica has the same limit.

## Limits

- A source that is outside the ISR at the election is merged once it returns, and is not awaited ([D-140](../../bugs/storage/D-140-refusal-without-election.md)).
- A broker sends one request at a time to each source, for leaders and followers in one queue. So when many copies are elected at once, their refusals last longer:
  [about 5 s for 400 partitions](../../checks/producers-and-elections-0.4.0.md) on an overloaded machine. Serving leaders first, or several partitions in a request, is untried.
  Expected to fail: `ProducerStateTransferTest.copiesThatAreElectedTogetherGetTheirStatesInFewRoundTrips`.
- A merge across compaction gaps, like the mark of those gaps, is durable only after the next checkpoint. The state of deleted batches goes through the write-ahead log.

## Results

`ProducerStateTransferTest` and `ProducerStateTest` have the simulated histories. On real processes beside stock 4.4.0, one run each:

| History | 0.3.0 | Now |
|---|---|---|
| D-58 with a third replica on Towline | The retry is stored again | It gets its original offset |
| T-55 with a sole copy from stock | The deposed coordinator's marker is stored | `TRANSACTION_COORDINATOR_FENCED` |
| D-67, with sequence 0 deleted and 1 to 3 uncommitted | The saved next sequence is 4 | It is 1 |

## Wrong guesses

- D-67 and M-31 proposed a fetch with replica id -2. Stock limits that reader to the high watermark, as it does a consumer, so it helps neither.
- T-55 said that a copy from stock learns no coordinator epoch. DescribeProducers has that field, and the code ignored it.
