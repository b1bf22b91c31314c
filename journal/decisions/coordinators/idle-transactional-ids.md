# Idle transactional ids

## Problem

Flink's default sink uses a new transactional id for each subtask and checkpoint, and each stays for 7 days ([T-686](../../bugs/transactions/T-686-flink-fills-transactional-ids.md)).
Each id counted as about 550 bytes of a share of 1/40 of the heap. Most of that was a timer, a set of partitions and a list of waiters, which only a transaction needs.

## Options

| Option | Bytes for an id of 18 characters | Verdict |
|---|---|---|
| One object for all states | 548 | Replaced |
| A record of the lasting fields in an ordered map, with one timer for each partition | 212 | Chosen |
| One encoded array for each id, in a custom hash table | About 110, by calculation | Not built. The stored record lacks some retry identities, a listing would decode every name, and the limit would remain |
| Expire the oldest idle ids early | | Not built. Another application's idle producer would get a fatal error, and a restored Flink job could fail to repeat its commit |
| Keep idle ids outside the heap | | Not built. Only this removes the limit, but loads and listings must then stream |

## Design

An id moves to `IdleIds` 10 s after its last change, or at a load, so a busy producer never takes that path. A request reads a copy, and only a change moves the id back.
Reads therefore use no lasting memory, and keep the id's position in the order of expiry. The records in the log are unchanged.

## Measurements

Three combined nodes of 256 MiB got InitProducerId for new ids of 200 subtasks until they refused them. These are counts, so each build ran once, on a busy machine.

| | Before | After |
|---|---|---|
| Admitted ids | 27,955 | 71,982 |
| Growth of the live heap for each id, including 3 MiB of batch caches and the logs' state | 641 bytes | 293 bytes |
| ListTransactions of all ids | Exact, 0.3 s | Exact, 0.6 s |
| The same after a node was killed | Exact | Exact |
| The same after a swap to 4.4.0, to 0.4.0 and back | Not run | Exact |
| 200 random ids continue with their next epoch after each step | Yes | Yes |
| After a restart with an expiry of 1 s, and another with the default | Not run | No id |

Java producers with 20 subtasks and one committed transaction for each id were refused after 4,608 ids on one node of 96 MiB. They now finish all 6,000.
A class histogram of that node shows 72 bytes for each record and 32 for its map entry. With the name, the table and a retry identity, that is the estimate of 176 bytes plus the name.

## Cost

- An id that returns from idle is not refused, and counts from the next measurement. If about a fifth of the ids of a full broker return within 10 s, new partitions of transactions get a retriable error until some are idle again.
  Only a broker with more ids than it admitted before can reach that. This was not run.
- Release 0.4.0 loads these ids after a downgrade, but counts them at the old size, and so can refuse new ones.
