# R-150: the balancer moves a stock leader that serves kafkajs

- **Found by:** an [independent check](../../checks/balancer-0.4.0.md).
- **Symptom:** two kafkajs producers wrote to three stock 4.4.0 brokers under a new Towline controller, and a fourth broker joined. Each of three runs lost one acknowledged record, and stored 4 to 13 twice.
  With the balancer off, or with Towline brokers, none was lost. A stock controller moves no leader when a broker joins.
- **Cause:** kafkajs can lose records in any change of the leader ([T-33](../transactions/T-033-kafkajs-after-leader-move.md)). A Towline broker reports such a client, and the balancer leaves its leaderships alone. A stock broker reports nothing.
- **Fix:** no request tells a controller which clients a stock broker serves, so every stock broker counts as exempt. Automatic balancing moves only its follower replicas.
  A drain, a repair or `towline balance start` may still take its leaderships, with the risk of T-33.
- **Cost:** the leader traffic of stock brokers is balanced only on command.
- **Test:** `StockLeaderTest`. The kafkajs runs were not repeated.
- **Why no fix exists for drains, repairs and commands:** their purpose is to change the leader. The stock broker then answers kafkajs with a retriable error, upon which the client itself discards or reuses records.
  A controller neither sees that request nor can change its answer, and no API names a broker's clients. A [leaderless pause](R-130-balancer-election-with-acks-one.md#attempt-a-leaderless-pause) was tried, and made kafkajs store more duplicates.
