# D-206: An index entry of Towline's ends stock's search for aborted transactions

Fixed. An all-stock cluster does not share it.

**Symptom.** Transactions A and then B were open at the end of a segment that Towline uploaded, and B aborted first. A stock leader then showed A's record to a `read_committed` consumer.

**Cause.** The fix of [D-180](D-180-stock-discards-remote-snapshot.md) adds an entry for each transaction that aborts after the segment, in the order of the markers. It used the transaction's own first offset as the last stable offset.
Stock ends its whole search at the first entry whose last stable offset is at or above the end of the fetch. A fetch that ended before B's first record thus never reached A's entry.

**Fix.** Each such entry has the first offset of the oldest transaction that is open at the segment's end. A search that ends there needs no later entry. `ProducerReplayTest` covers that. No release wrote the former entries.
