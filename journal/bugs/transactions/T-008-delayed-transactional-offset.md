# T-8: a delayed TxnOffsetCommit lowers an offset

- **Found by:** independent tests of the coordinators and of client histories.
- **Symptom:** with `transaction.version` 2, the first copy of a retried request replaced a later offset of the same transaction.
- **Cause:** versions from 5 were not ordered. Their epoch separates transactions, but not the requests within one.
- **Fix:** every version is ordered; those from 5 by producer id.
- **Test:** `DelayedRequestTest.delayedOffsetDoesNotReplaceALaterOneOfItsTransaction`.
- **Cost:** one retry on a connection that is older than the coordinator's move.
- **Of the same kind:** EndTxn 5 needs no order, since it ends its epoch.
