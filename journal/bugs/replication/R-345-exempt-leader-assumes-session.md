# R-345: An exempt leader refuses kafkajs during a long session

- **Found by:** an independent test of leases.
- **Symptom:** With `broker.session.timeout.ms=30000`, an exempt broker that was cut off for 14 s kept its leaderships but refused kafkajs, which lost acknowledged records.
- **Cause:** The broker assumed that it is fenced after the default 9 s.
- **Fix:** A controller registers a longer timeout as the feature `towline.session.timeout`, and brokers use the longest one. The heartbeat response has no free bits for it.
- **Cost:** The clients of such a broker wait for its fence, as on stock.
- **Test:** `IsolatedLeaseTest.exemptLeaderRefusesNoClientDuringALongSession`
- **Limit:** A stock controller tells no broker its timeout, so 9 s still apply there.
