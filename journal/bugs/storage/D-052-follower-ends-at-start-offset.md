# D-52: a refused stock follower missed a marker once the start offset reached its end

- **Found by:** an independent test of the fix of [D-44](D-044-marker-in-first-filler.md).
- **Symptom:** after DeleteRecords up to exactly its end offset, the follower joined the ISR. Once it led, its last stable offset stayed at the start offset.
- **Cause:** the leader took a fetch at its start offset for that of an empty log. Stock keeps an open transaction when its start offset advances.
- **Fix:** if the log starts with lost offsets, the leader makes such a follower discard its log, whose records are all deleted.
- **Test:** `StockFollowerTest.truncatesARefusedFollowerOnceAllOfItsRecordsAreDeleted`.
- **Cost:** that follower needs a truncation and an offset reset before it copies.
