# T-140: a share group skips records after its deletion, and stalls after a reset

- **Found by:** [an independent test](../../checks/share-and-streams-0.4.0.md).
- **Symptom:** a consumer called `unsubscribe()`, an administrator deleted the group, and the consumer subscribed again with `share.auto.offset.reset=latest`. It never got the three records that were produced 10 s later.
  Stock delivers them. After a reset, nothing was delivered until the next new record, as on stock.
- **Cause:** the consumer's session kept the share partition loaded. Only a round trip to the share coordinator shows a reset, and a partition without records to deliver started none.
  The first new records started one, and `latest` was then resolved to the offset after them.
- **Fix:** a fetch that names a partition starts a round trip (`ShareDeliveryTest.loadsAResetStateWithoutANewRecord`). Unloading a partition that a session forgets would not cover a paused consumer.
