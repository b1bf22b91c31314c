# T-1081: transactional offset commits count as growth

- **Found by:** an independent test of memory limits, once, and reproduced in a unit test.
- **Symptom:** a broker's loss stopped an exactly-once group for 70 s, while the survivors held twice `group_state`.
- **Cause:** a pending offset needs memory until its marker, and all growth is refused from twice the limit. Its reservation also lasted until the next measurement, so a second's transactions added up.
- **Fix:** the marker releases the reservation. Pending offsets that only replace existing ones are admitted at any usage, up to an equal part of the limit for each partition of `__consumer_offsets`.
- **Cost:** a broker that leads all of those partitions can exceed its bound by the limit once more.
- **Test:** in `GroupMemoryTest`, `commitsExistingOffsetsInTransactionsBeyondTwiceTheLimit` and `countsEndedTransactionsAsNoGrowth`. The original case has no script, and was not rerun.
