# Independent test of the retention check, the offset rewrite and the handshake pause

An independent test ran ffc057887, 3665a93a7 and 3081000d8 as real processes, beside stock 4.4.0, 4.0.2 and 3.9.1. The finds describe those commits.
No approved rollback lost a record.

## What was tried

| Change | Runs | Result |
|---|---|---|
| Retention check | 12 rollbacks: all six keys, an empty policy, shorter dynamic values, listener keys, a broker's own value, a deleted default in the snapshot, and the compaction lags | 9 kept all 100 old records, after the printed remedy if refused. 3 are find 1 |
| Combined node with one bootstrap address | Three voters, twice each with the leader's, a follower's, its own and all addresses | A later retention is refused, except with its own address. Finds 3 and 4 |
| Offset rewrite | The reproduction of T-1380 | Passes. On an earlier build, 4 of 6 groups are unavailable |
| | 400 offsets of 3 kB through a repair, a kill and a rollback, twice | All equal. An earlier build passes too |
| | 200 random groups on three nodes, with swaps and coordinator kills | No error. 16 groups differ from 3.9.1's view after the last swap, as on an earlier build |
| Handshake pause | Three TLS nodes with up to 700 broken handshakes per second on each listener of one, two kills and a pause | 44,048 records, none missing, duplicated or reordered |

## Finds

| | Symptom | Cause | Runs | 0.4.0 |
|---|---|---|---|---|
| 1 | After the printed remedy, `checkpoint` approves and stock exits at start-up. The file has a maximum compaction lag of 1 day, and the dynamic lags are 2 and 7 days | The remedy names only the minimum lag, and nothing checks the file's pair | 3 of 3; passes with a large maximum in the file | Rolls back |
| 2 | The remedy "delete them from the broker" makes Towline delete 100 of 100 records | It is offered exactly when the cluster default removes more, and has no warning | 2 of 2; the other remedy keeps them | Has no such text |
| 3 | A controller with one bootstrap address approves a feature that was enabled after its stop, without a warning. 4.0.2 then exits | `checkQuorumLog` still counts the file's addresses | 4 of 4; refused with three addresses | Has no such check |
| 4 | If that address is the node's own, the command warns and approves beside a working quorum | It does not use the stored endpoints of the other controllers | 4 of 4 | Has no such check |
| 5 | A combined node that is no voter, beside a single voter, approves a later retention without a warning | Two registered controllers are taken for a quorum without a leader | 2 of 2; refused if set before the stop | Has no such check |
| 6 | With 300 stalled handshakes per second and a heap of 256 MiB, 77 of 180 healthy clients exceed a timeout of 10 s | Stalled handshakes arrive faster than 1,024 permits expire, and newer ones overtake a waiting client | 2 of 2; none at 100 per second, or with the pause of 1 s | No timeout |

## Tests

By reading, no changed test is weaker, and each fix has a test that fails without it, except the combined node's condition.
That condition works on real nodes. The removed test may have failed because the cluster of its class has one controller.

## Leads

- Find 3 on a dedicated controller, which runs the same code.
- A retention that refers to an environment variable, which `checkpoint` may lack. By reading, it then demands unlimited retention in the file.
- One random group had no offset on 3.9.1 after a transactional commit, and had one on Towline. Both builds show it.
