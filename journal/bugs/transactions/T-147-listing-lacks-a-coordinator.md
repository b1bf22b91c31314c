# T-147: a listing lacked one coordinator's groups

- **Found by:** the [promise check](../../checks/promise-check-0.4.0.md#a-listing-lacks-one-coordinators-groups) of an all-Towline cluster, in 2 of 76 listings of one run. An independent test of the promises then reproduced it in three ways.
- **Symptom:** A Java admin client got a successful listing without the groups of one partition of `__consumer_offsets`.
- **Causes:**
  - The partition moved A, B, C during the listing, and C had just returned. B claimed it after it had answered the client. C omitted it, and refused A's query because only the latest claimant got the entries.
  - The same followed one move, if an earlier claim was still being renewed.
  - A broker without a replica refused the listing during an outage, restarted, and then answered the retry without any partition.
- **Fix:** [The claims are gone, and a started broker lists every partition](../../decisions/coordinators/listing-overlap.md). That page has the cost.
- **Tests:** `GroupReadTest.listsGroupsThatMoveTwiceDuringAListingAndEndOnAReturnedBroker` and `CoordinatorMovesTest`.
