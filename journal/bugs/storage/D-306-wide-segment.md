# D-306: a segment of over 2^31 offsets stopped a stock follower

- **Found by:** an independent test of compaction beside stock brokers.
- **Symptom:** a new stock replica of a long-lived compacted partition failed with `LogSegmentOffsetOverflowException`, and its reassignment never ended.
- **Cause:** compaction merged segments by bytes and time only. Stock appends a response to one segment, whose relative offsets have 31 bits.
- **Fix:** a response to a stock follower ends within that range, which also covers stored segments. A merge and an append no longer extend a segment beyond it.
- **Cost:** one more segment for each 2^31 offsets.
- **Test:** `StockFollowerTest.endsAResponseBeforeItsOffsetsOverflowAStockSegment`, `CompactorTest.formsNoSegmentWhoseOffsetsStockCannotIndex`.
