# D-75: a clean swap discarded a stock follower's producer state

- **Found by:** an independent check of client histories.
- **Symptom:** after the swap, the retry of a deleted batch was stored again.
- **Cause:** the conversion took a `.txnindex` entry whose last stable offset lies beyond its marker for damage, and dropped stock's snapshot. A stock follower writes such an entry
  if one Fetch has an abort marker and another producer's later transaction.
- **Fix:** that field is no longer checked. Towline never used its value.
- **Test:** `StockProducersTest`.
- **Cost:** none.
- **Of the same kind:** the restoration of a lost segment's markers used the same check, and so could miss the list of aborts.
