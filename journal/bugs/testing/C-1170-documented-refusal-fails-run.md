# C-1170: the fault harness failed on the documented refusal of a retry (open)

- **Found by:** the mixed variant of `RandomFaultTest` [on an overloaded machine](../../checks/chance-failures.md#a-retry-of-a-batch-that-only-stock-had).
- **Symptom:** a Towline leader refused the retry of a batch that stock had stored and deleted ([M-33](../migration/M-033-retry-after-copy-from-stock.md)), which violated "no fatal error".
- **Cause:** [C-400](C-400-unverified-exemptions.md) removed an exemption that needed only an earlier stock leader. The history had no evidence for a stricter one.
- **Tried:** in c5667969b, the history had the partition's replicas at the refusal, and the restarts of replicas in Towline's logs. The checker accepted that one error message only if:
  - a consumer read the record, and only in epochs of stock leaders;
  - each Towline replica, and each Towline broker that has led since that epoch, restarted from an end at or below the record's offset to a start above it.
- **Undone,** because it turned a failure of a Towline leader into a count. An independent review confirmed the trace, but found the check looser than before: a restart after the refusal, as in a later reassignment, could hide a wrong refusal.
- **Rejected:** confirming a retry that ends at the described sequence. It could acknowledge a batch that was never committed, needs a new stored flag, and leaves the earlier batches in flight undecidable.
- **Left to try:** fix M-33 itself. A stock replica could have confirmed that retry, had it led. Until then, the mixed run fails if an outage outlasts the retention of 30 s and a retry meets such a leader.
