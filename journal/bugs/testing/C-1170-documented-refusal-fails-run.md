# C-1170: the fault harness failed on the documented refusal of a retry

- **Found by:** the mixed variant of `RandomFaultTest` [on an overloaded machine](../../checks/chance-failures.md#a-retry-of-a-batch-that-only-stock-had).
- **Symptom:** a Towline leader refused the retry of a batch that stock had stored and deleted ([M-33](../migration/M-033-retry-after-copy-from-stock.md)), which violated "no fatal error".
- **Cause:** [C-400](C-400-unverified-exemptions.md) removed an exemption that needed only an earlier stock leader. The history had no evidence for a stricter one.
- **Fix:** the history has the partition's replicas at the refusal, and the restarts of replicas in Towline's logs. `RefusedRetryCheck` accepts that one error message only if:
  - a consumer read the record, and only in epochs of stock leaders;
  - each Towline replica, and each Towline broker that has led since that epoch, restarted from an end at or below the record's offset to a start above it.
- **Rejected:** confirming a retry that ends at the described sequence. It could acknowledge a batch that was never committed, needs a new stored flag, and leaves the earlier batches in flight undecidable.
- **Test:** `RefusedRetryCheckTest`, whose histories without stock, or with a Towline replica that had the record, fail. The failed history passes once the new events are added from its logs.
  On real processes without stock, a broker patched to give that refusal failed the run with all 179 of them.
- **Cost:** the check trusts a broker's own log for the offsets that it skipped.
- **A run still fails** if no consumer read the record before its deletion, if a Towline replica had it only above its high watermark, or if the client then stores a later batch again on a Towline leader.
