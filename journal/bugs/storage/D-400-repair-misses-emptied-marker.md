# D-400: a repair from a stock peer left a transaction without its marker

- **Found by:** an independent test of the fix of [D-560](D-560-repair-imports-lost-records.md), which caused it before any release.
- **Symptom:** After one flipped bit in a marker and a later reassignment, the new leader took the transaction for open. After its producer's next commit, `read_committed` got the aborted record.
- **Cause:** Stock keeps an idle producer's expired marker as a control batch without a record. The repair looked for transactions without a marker only at a gap in the offsets or at a filler.
- **Fix:** It also looks at an emptied control batch, and so removes the batches of that transaction as the peer has.
- **Cost:** None.
- **Test:** `SegmentRepairTest.removesAnAbortedBatchWhoseDamagedMarkerThePeerHasEmptied`. The reproduction passes. No independent test followed this fix.
