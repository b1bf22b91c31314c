# R-49: A silent or slow broker stalls all producers if one client is kafkajs (open)

- **Found by:** a review of the guarantees against those of 0.2.0
- **Symptom:** For 10 minutes after a Produce or transaction request of kafkajs, or a transactional offset commit of kafka-python, a broker is not suspected.
  All of its clients wait about 10 s if it is silent, and stay with it if it is slow. Release 0.2.0 moved its leaderships after 0.7 s.
- **Cause:** The exemption of [T-33](../transactions/T-033-kafkajs-after-leader-move.md) and [T-35](../transactions/T-035-kafka-python-after-pause.md). With the move, a pause of 2 s
  lost acknowledged records of kafkajs and hung kafka-python, which it does not on stock.
- **Why it stays:** A partition that kafkajs shares with another producer either moves, and kafkajs loses records, or stays, and the other waits. A loss
  is worse. Hiding the move by forwarding failed (T-33). Each narrower rule loses records again:

  | Exempt only | Loses records because |
  |---|---|
  | After a request for several partitions | One `send` is a request to each leader, so a broker sees only its own part |
  | Idempotent or transactional producers | The retry of a plain producer skips the brokers that have answered too |
  | From silence, not from slowness | Any move starts that retry |
  | The topics that the client has written | A silent broker cannot report the next topic, and the client sends to it with its cached metadata |

  The last rule would only make the loss rarer, and would not help a shared topic.
- **Expected to fail:** `FailureDetectorTest.movesTheLeadershipsOfASilentBrokerThatIsExempt`
