# Gaps in a converted log

## The problem

Stock's segments need not be contiguous. Compaction leaves gaps, and so do a copy of a compacted log, a power loss and a deleted file. Release 0.3.0
classified each gap from the files alone. After a supposed loss, a follower discarded records as soon as another replica led, while the controller still counted it as complete.

Three stock 4.4.0 brokers copied a compacted log and were swapped, and their leader failed before the first Fetch:

| Stock's end | Readable keys, of 10, on 0.3.0 | Now |
|---|---|---|
| Killed at once | Keys were lost | 10 |
| Killed 70 s later, after its checkpoint | 0 | 10 |
| Stopped cleanly; the leader then lost its disk | 0 | 10 |

## What stock does

Its `LogLoader` never compares a segment's end with the next one's start. After a crash it truncates at the first invalid batch from the recovery point on, and deletes the later segments.
It deletes orphan indexes and `.deleted` files, and starts the log at the first segment or the checkpointed start offset. So stock serves every gap, also one that hides a loss.

## Options

| Option | Result |
|---|---|
| Keep the later segments until another replica leads (0.3.0) | The losses above. Three rounds of repairs added a second log end and a wait to the comparison, and each left another loss ([D-49](../../bugs/storage/D-049-swap-cuts-copied-compacted-log.md)) |
| Refuse every directory without `.kafka_cleanshutdown` | Not built. It ends a working procedure, and gains no safety: stock's recovery keeps the gap, and removes the orphan indexes and index entries that prove a loss |
| Serve every gap, as stock does | Not built alone. A log with a lost tail before later segments outranks intact ones, which an earlier attempt showed (6c1d5966) |
| **Serve what stock serves, after a read-only check that refuses an unexplained gap** | Chosen. No conversion removes a record that stock would serve, and nothing after it knows about gaps |

`GapCheck` runs in `preflight` and before the first directory is converted, where the metadata image gives the `cleanup.policy`. It reads each sealed segment from its last index entry.
A gap is explained below the cleaner's checkpoint or in a compacted topic, unless an orphan index starts in it. Above the recovery point, the time index and
the producer snapshot of that roll must also show no later batch. A killed process leaves both, so a swap after a kill needs no operator.

The override is a file in the partition directory, which the conversion deletes. A setting would have stayed in the properties file and accepted a later loss.
It does not cover a gap in which a transaction may have ended, because either outcome can be wrong ([D-29](../../bugs/storage/D-029-gap-aborts-committed-transaction.md)).

## Wrong guesses

- D-28 and D-45 argued that the policy cannot decide a gap, since a compacted topic can lose a segment and a topic can lose `compact`. That holds only if each gap must get a verdict. With a refusal as the third result, the policy decides the common cases.
- Checking the producer snapshot at every gap would find more lost segments. By reading, it would also refuse intact logs: a shutdown can end a compaction pass after it has replaced segments and before its checkpoint.

## Cost

- A copy of a formerly compacted topic needs the override. So does a retention pass that stock's leader epochs missed, if the topic is also compacted or stock has restarted since.
- In a compacted topic, a segment after the first that was deleted with its index passes for compaction, as on stock. So does an unsynced tail without a producer id or a later timestamp.
  Release 0.3.0 caught these above the cleaner's checkpoint, by the rule that lost complete logs. Their files equal those of an intact copy.

## Data of release 0.3.0

Its `towline-gap` with content is ignored and deleted, so that log stays whole. A controller takes the second end of a running 0.3.0 broker for the log's end.

A log that 0.3.0 has marked as lacking segments keeps that mark until its leader shows no record in its gaps ([D-120](../../bugs/storage/D-120-upgrade-discards-converted-log.md)). The conversion deleted the orphan indexes, so a false mark
now equals a true one, and clearing it at start-up would let a damaged log lead.
