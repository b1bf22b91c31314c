# Dynamic configs at a rollback

## Problem

A stock broker that rejects one dynamic value applies none of the others, and deletes by its file's retention ([M-1300](../../bugs/migration/M-1300-stock-ignores-defaults-after-rollback.md)).
`StockConfigCheck` had no rules of its own. It asked a running stock broker, and before the first rollback there is none.

## Options

| Option | Result |
|---|---|
| Ask a stock broker | Not built. None may run, and another broker has another file and current state |
| Refuse every key that Towline ignores | Not built. It would refuse the valid values that a cluster has kept from stock |
| Refuse values when they are set | Not built. Most rules depend on the file and release of a later rollback. The few that do not, such as `max.connections=0`, may already be stored, so `checkpoint` needs them anyway |
| Apply stock's rules in `checkpoint` | Not sufficient: [an independent test](../../checks/rollback-check-fixes.md) lost all records in six further ways. Kept for the other keys, such as the minimum ISR |
| Require that every source that stock can fall back to keeps the records | Chosen ([M-1370](../../bugs/migration/M-1370-file-removes-more-records.md)). It needs no reason for a rejection, but also refuses rollbacks at which stock would have applied everything |
| Have `checkpoint` write a current snapshot | Not built. It would write metadata beyond the node's log, in a command that only reads it. The refusal has a remedy with an existing key |

`RetentionCheck` compares the effective values with the file, the cluster defaults alone, and for 4.4 the defaults and own values of the snapshot.
It omits the minimum ISR, of which a cluster default always exists, so that nearly every rollback would be refused.
It also omits the keys that only decide when a removable record goes: the segments' size and age, the dirty ratio and the maximum compaction lag.

## Measurements

Real brokers of 3.9.1, 4.0.2 and 4.4.0 each got 67 sets of cluster defaults through a controller, which bypasses their validation of requests. `StockConfigCheckTest` has the outcomes.
Five rollbacks to each release then compared the exit status with what stock applied at its start, and all 15 agreed.

- The values that stock refuses in a request are the wrong list. 4.4 clamps a stored `group.*.assignment.interval.ms`, so refusing it would be false.
- 4.4 drops only `log.cleanup.policy=compact,compact`, and falls back to the file's `delete`. It is refused.
- 4.4 starts with the values of its last snapshot, without the limit of half to double. With `num.replica.fetchers=4` there, it accepts 4, and rejects the file's 1.
  So the first idea for a remedy, to delete the key, can cause the same rejection. The message names the valid range instead.

## From stock's source, not measured

- The cluster defaults and a broker's own values are applied in the order of a hash map, so both orders must succeed.
- A controller can reject the same values, but reads topic defaults from the metadata itself. It keeps its file's thread counts and connection limits, as it would without a swap, and is not refused.

## Limits

- A default that changes between `checkpoint` and stock's registration is not checked ([M-1372](../../bugs/migration/M-1372-checkpoint-misses-later-default.md)).
- `log.retention.ms=0` is not checked. Only a request that is sent directly to a stock controller can store it.
- The rules of plug-ins, and dynamic TLS values, are not checked ([M-1371](../../bugs/migration/M-1371-stock-ignores-other-configs.md)).
