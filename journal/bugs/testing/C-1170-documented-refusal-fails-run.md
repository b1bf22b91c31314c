# C-1170: the fault harness failed on the documented refusal of a retry (open)

- **Found by:** the mixed variant of `RandomFaultTest` [on an overloaded machine](../../checks/chance-failures.md#a-retry-of-a-batch-that-only-stock-had).
- **Symptom:** a Towline leader refused the retry of a batch that stock had stored and deleted ([M-33](../migration/M-033-retry-after-copy-from-stock.md)), which violated "no fatal error".
- **Cause:** [C-400](C-400-unverified-exemptions.md) removed an exemption that needed only an earlier stock leader. The history had no evidence for a stricter one.
- **Tried:** in c5667969b, the history had the partition's replicas at the refusal, and the restarts of replicas in Towline's logs. The checker accepted that one error message only if:
  - a consumer read the record, and only in epochs of stock leaders;
  - each Towline replica, and each Towline broker that has led since that epoch, restarted from an end at or below the record's offset to a start above it.
- **Undone,** because it turned a failure of a Towline leader into a count. An independent review confirmed the trace, but found the check looser than before: a restart after the refusal, as in a later reassignment, could hide a wrong refusal.
- **Rejected:** confirming a retry that ends at the described sequence. It could acknowledge a batch that was never committed, needs a new stored flag, and leaves the earlier batches in flight undecidable.
- **Still open:** the mixed run fails if an outage outlasts the retention of 30 s and a retry meets such a leader.

## Why the leader has no right answer

This is an argument from the recorded traces. No further fix was built. Two histories give the new replica the same start offset, records and description of the producer:

1. Stock committed the batch, a consumer read it, and stock deleted it. That is the failed run.
2. The batch was only in the diverged tail of a stock replica, which kept its producer state and later led. [R-14](../replication/R-014-deleted-divergence.md) has that history on stock 4.4.0.

| Answer to the retry | History 1 | History 2 |
|---|---|---|
| Success, or DUPLICATE_SEQUENCE_NUMBER, which clients take for one | Right | Acknowledges a record that no consumer could read |
| Append it | A duplicate | Right |
| OUT_OF_ORDER_SEQUENCE_NUMBER or UNKNOWN_PRODUCER_ID | The client resends in a new epoch: a duplicate | Right |
| A retriable error | Never ends, and blocks the producer's later batches | The same |
| A final error | A failed send, and no wrong answer | The same |

Asking stock does not separate them. Its description is what both share, and only its leader answers a Produce request, from that same state.
A stock leader would have confirmed the retry, but it also does so in history 2.

Only the election can avoid the question, by [preferring a stock replica](../../decisions/replication/incomplete-producer-state.md). That needs a new signal and stored state in the controller, and
accepts stock's wrong answer in history 2. It would make the failure rarer without removing it: a stock controller ignores the signal, and the copy can be the only live member of the ISR.
