# Q-160: waiting ISR changes took the memory of the voters' responses (fixed)

- **Found by:** a zone's return with 1,000 simulated brokers, 1.2 million partitions and controllers of 1 GiB.
- **Symptom:** The leader closed thousands of connections, the voters' among them. The quorum went through nine epochs in 32 s, and committed under 40,000 records. Nothing was lost.
- **Cause:** A decoded ISR change counts as 2.5 KiB of `cluster_traffic` until it commits, and the leaders proposed 1.2 million. Requests could fill all of the share that a response of over 64 KiB may use,
  although they commit only after such responses. The closes' reason was read in a repetition with 60 brokers and 256 MiB, whose quorum held.
- **Fix:** A controller refuses a cluster request of over 8 KiB while unanswered ones hold three quarters of the share. Its sender repeats it.
  Towline leaders also [bound their pending rejoins](../../decisions/controller/zone-failure-order.md), to 50 MiB in all.
- **Test:** `TrafficClassTest.refusesALargeClusterRequestBeforeWaitingOnesLeaveNoMemoryForResponses`.
