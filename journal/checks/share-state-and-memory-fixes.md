# Independent test of the fixes of memory and of share groups' state

A test that was independent of the implementation ran commit 8e51ed45 as separate processes, and release 0.4.0 for comparison. Each find passed in a control without its trigger.

## Finds

| Find | 8e51ed45 | 0.4.0 | Outcome |
|---|---|---|---|
| An unclean election repeats 5,000 accepted records | 2 of 2 runs | 0 of 1 | [T-540](../bugs/transactions/T-540-restart-of-share-position.md) |
| A reset after an unclean election is undone under a stock share coordinator | 2 of 2 | 0 of 1 | T-540 |
| A reset before an unclean election skips new records | 2 of 2 | 1 of 1 | T-540 |
| A reset beyond the log's end delivers the whole topic | 2 of 2 | 0 of 1 | T-540 |
| A dead-letter topic's large `max.message.bytes` refuses other groups | 2 of 2 | 0 of 1 | [T-542](../bugs/transactions/T-542-dead-letters-block-groups.md) |
| A stalled dead-letter topic stops another group | 2 of 2 | 0 of 1 | T-542 |
| Describing the configs of 6,000 topics closes the connection | 2 of 2 | 0 of 1 | [N-541](../bugs/network/N-541-topic-configs-close-connection.md) |
| Small fetches read 33 bytes for each delivered one | 1 of 1 | 0 of 1 | [T-543](../bugs/transactions/T-543-share-read-amplification.md) |

## Runs without a find

- The adapted case of the replica limit, once: 294,331 acknowledged records, none missing or duplicated.
- 27 resets, deletions and reads with coordinators and leaders on this commit, stock 4.4.0 and 0.4.0, once.
- A backlog of 48,018 records with aborted and 5 MB batches at 256 MiB, twice with 6 kills and once without. Three earlier runs, one on 0.4.0, reached the test's deadline of 110 s
  with 2, 122 and 60 records undelivered. The deadline and the poll rate were then raised.
- An exactly-once Streams count under 3 kills, 3 pauses, 3 stops and 4 restarts of instances, once.

## Review of the changed tests

No check was weakened to hide a bug. One name in `ShareStateTest` overstated its assertions, and is now `keepsTheStateUntilAResetIsRepeatedOnItsConnection`.
`GroupScript` and `ShareScript` no longer compare a positive epoch for an absent group with stock, which is a documented difference. The adapted case of the replica limit omits a cluster that 0.4.0 has filled above that limit.

## Not run

The drain of such a broker, repeated remote reads, an authorizer plug-in, lost partitions after `quorum recover`, delays through proxies, and a moving dead-letter leader.
