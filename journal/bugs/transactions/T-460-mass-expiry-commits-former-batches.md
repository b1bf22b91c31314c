# T-460: members commit former batches after a mass expiry

- **Found by:** an independent test of the limits.
- **Symptom:** 12 Java consumers were paused beyond their sessions with 6,000 other KIP-848 members. After their rejoin, all 12 committed batches that others had processed: 240 outputs for 120 inputs.
- **Cause:** the coordinator remembered the last 1,024 refused members for [T-84](T-084-commit-of-regained-partition.md), and took the rejoin of an earlier one for a first join.
- **Fix:** a dropped entry goes into a Bloom filter of 2^20 bits, which forgets nothing until the next load. An unbounded set would keep every member that never returns, and a time limit would fail open.
- **Cost:** up to 256 KiB of `group_state` for a coordinator's partition. After 10,000 dropped entries, 1% of new members count as expired. Only one that sets its own positions notices, by one aborted transaction for each partition.
- **Test:** `ConsumerGroupTest.refusesATransactionOfAMemberThatExpiredWithThousandsOfOthers`.
