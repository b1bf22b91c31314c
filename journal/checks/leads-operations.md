# Leads about operations

All come from an independent test of operations.

| Lead | Verdict | Evidence |
|---|---|---|
| A conversion takes a future log for a missing partition | Reproduced, fixed | [N-42](../bugs/network/N-042-future-log-taken-for-missing.md) |
| A combined node refuses the disk runbook after stock or 0.2.0 | Reproduced; the runbook and the message are fixed | [N-43](../bugs/network/N-043-runbook-refused-on-combined-node.md) |
| Steps 1, 4, 7 and 8 of "Lost majority" | The text is fixed | [N-44](../bugs/network/N-044-lost-majority-steps.md) |
| A power loss just after a move leaves a stray | Intended, and now in docs/design/storage.md | Recovery keeps the deleted source, since an operator may have replaced it |
| A librdkafka producer stopped sending Produce after a swap | Seen once; not reproduced, cause unknown | The broker got no request. Three more runs of that load, with 11 rounds of rollback and swap, had no stall |
| A committed transaction was aborted in one of those runs | Stock's, as in [T-36](../bugs/transactions/T-036-stock-skips-marker.md) | Stock 4.4.0 wrote `CompleteCommit` about 1 s before it exited on SIGTERM, and no marker to the partition |
| Stock answers OUT_OF_ORDER_SEQUENCE_NUMBER after a rollback | Seen again, twice; not analyzed | Stock's log has each refusal. Neither partition lost an acknowledged record |
| librdkafka transactions with offsets stall for 60 s after a power loss | Not checked | It resembles librdkafka #5511 |
| One librdkafka duplicate after an epoch bump; deleted records return after stock is killed | Not checked | Each resembles a known issue in the README |
| Stock 3.9.1 brokers lose unsynced records in a power loss, and their transactions stall | Not checked | That cluster had no Towline broker |
