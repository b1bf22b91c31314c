# R-160: a follower that had caught up waited seconds for its ISR entry (fixed)

- **Found by:** a rebalance on 300 brokers that stayed listed for 9 s without a suspicion, and three to five ISRs that stayed incomplete after a zone's return. Those runs kept no trace,
  so these causes were found by reading and reproduced in the simulator.
- **Causes:**
  1. A leader puts a follower that returns from an outage on probation, for 10 s if it is slow. That also held back the replicas which a reassignment added to it.
  2. An outage was inferred from 3 s without an acknowledgement. On 300 brokers most pairs exchange less than one record a second, so a stall of 300 ms started a probation.
  3. A follower that found another proposal pending waited for the end of its poll, up to 500 ms after that proposal's commit.
- **Fix:** only a stall keeps out a follower for which a reassignment waits. An outage also needs 2 s between the removal from an ISR and the next fetch. A change of a partition ends the poll of a follower outside its ISR.
- **On real processes:** one of six brokers was paused for 4 s, and then for 150 ms in every 250 ms, with suspicion off. A rebalance that started meanwhile took 9.3 and 9.1 s before the fix, and 2.0 and 2.1 s after it.
- **Read and left:** an interrupt that arrives with its poll is not lost. A withheld error is retried when the metadata arrives. A relayed expansion is resent when a heartbeat overtakes its relay, so its timer of 5 s needs
  a relay that forwards heartbeats but no expansions. A refused expansion is repeated after 0.1 to 1 s, at the next request.
- **Test:** `IsrJoinDelayTest`, one method for each cause.
