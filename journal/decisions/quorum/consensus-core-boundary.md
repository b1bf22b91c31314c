# What belongs inside the consensus core

## Problem

A simulator is worth only the production code that it runs. The usual sans-I/O core leaves persistence order, snapshot
transfer, delivery and start-up to its driver, and those are where the reports behind our fault list cluster. Separately,
no disk call may run on the Raft thread, and a commit must cost one round trip and one `fdatasync`.

## Options

| Option | For | Against |
|---|---|---|
| A `Ready` batch that the driver persists, then sends, as in etcd/raft | Well known | The order is a contract that each host implements again, so the simulator tests its own copy |
| A blocking log interface, as in stock | Simple | The Raft thread waits for `fsync`; a stalled disk stops the leader |
| Disk tasks in one FIFO queue, with continuations inside the core | Hosts have no ordering rule to get wrong | A read from disk waits behind a sync |

We chose the third. `Outbox` withholds every message while an election write is pending. `ReplicaLog` changes memory at
once and tracks the durable offset from completions. `DiskWorker`, which groups tasks under one sync and updates the
witness, is shared by the driver and the simulator. So is `FetchPolicy`, a pure function of the published view that the
fan-out threads call. Reads from disk are rare on this queue: voters are served from `LogTail`, and observers by the fan-out.

Timers are not objects. Each handler tests its deadline against `ReplicaClock` during `poll`, and the clock remembers the
earliest that has not passed. A timer cannot outlive its role, and an idle quorum wakes only for its idle responses.

## Wrong guesses

- Withholding messages is not enough, because the published view is an output too. A sole voter became leader in the same
  poll as it became candidate, and its view showed an epoch that a crash could give out again. It now waits for the write.
- We expected the real file formats to be too slow for a million seeds, and planned a model disk. With the real
  `MetadataDirectory` on an in-memory file system a seed took about 3 ms, so no model was written. The real formats then
  exposed that no checksum covers a batch's epoch: 3 of 172,000 seeds delivered a wrong history after a bit flip there.
  `EpochAudit` now uses the rule that every epoch begins with a control batch.
