# Contradictions between the documents of 0.2.0

A review of the promises at 6cf777d1 found sixteen.

| Id | Statements | Resolution |
|---|---|---|
| C1 | A broker replies once it has a forwarded change; or after a timeout anyway | The manual names the timeout. The success is true, since the change is committed. The alternative is REQUEST_TIMED_OUT for a change that is known to have succeeded, which makes operators repeat it. It would also fail every change under a stock controller that denies the broker DescribeQuorum. Any other broker can answer the next read from an older prefix in either case |
| C2 | A listing misses no moving group; or does in three cases | Code, and one statement in guarantees.md: [T-22](../bugs/transactions/T-022-inexact-listings.md) |
| C3 | A transaction can take its successor's outcome after a missing segment; atomicity has no such limit | Code: D-14 and D-29 |
| C4 | Two in-sync replicas suffice with one broker absent; or every replica is needed without ELR | Code: R-21 |
| C5 | `acks=all` survives one lost disk; two-replica topics have one copy | Code: R-7 |
| C6 | A partition stays offline while its live replicas may lack a record; an incomplete log can lead | Both hold: it leads only if no replica has a complete log, and then no wait can help. The README says so |
| C7 | No guarantee depends on clocks; `quorum recover` and evicted producers do | Code: U-3, T-21 and R-15 |
| C8 | A plug-in class stops start-up; an unknown `replica.selector.class` is ignored | The README's sentence is about security classes, and now says so. Leaders answer correctly, and 0.2.0 documents that fallback |
| C9 | Stock brokers keep all features; policies and new tiered topics are refused | Policies run on the controller, so they stop its swap. The README names them |
| C10 | Other failures exit with 1; heap exhaustion exits with 3 | `server --help` names 3 |
| C11 | A swap needs three voters; the changelog describes one with two | Three keep a majority up. swap.md says what fewer cost |
| C12 | 4 of 5 voters resume after a power loss; a mixed quorum needs five | Code: Q-7 removed the first |
| C13 | Leaderships return within a minute; or await the periodic election after a failover | Code: a new controller returns them too |
| C14 | No new file format in the quorum; witnesses and markers are new | The log and snapshots are stock's. compatibility.md names the files beside them |
| C15 | `max.decompressed.message.bytes` is 2 GiB; at most 128 MiB | The default is stock's, and the key's description names the bound |
| C16 | Producers are evicted when the budget is full; at three quarters | Three quarters |
