# T-5: kafkajs skipped committed records after two overlapping aborts

- **Found by** an independent test of clients: kafkajs read 1 of 11 committed records of a compacted topic. A fetch that starts between the
  last aborted record and the markers shows it without compaction.
- **Cause.** A Fetch response listed its aborted transactions by first offset. kafkajs takes at most one entry for each record, so it took one only
  after that transaction's marker, and discarded the producer's records up to the end of the response.
- **Fix.** The list is in the order of each transaction's first record or marker in the response. By that record, all earlier entries have
  been taken. Stock's order, by marker, makes kafkajs deliver aborted records. Listing only transactions with a data record would leave
  markers without an entry, which stock never sends. Other clients sort the list.
- **Test.** `AbortedRangeOrderTest` reads overlapping transactions from every offset, before and after compaction.
- **Cost.** None.
- **Of its kind.** The old order also delivered an aborted record if a fetch started inside two transactions. The new one fixes that too.
