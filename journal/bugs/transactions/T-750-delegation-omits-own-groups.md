# T-750: a returned broker omits its own groups for as long as a client lists

- **Found by:** an independent test of [the delegation of listings](../../decisions/coordinators/listing-delegation.md), which caused it.
- **Symptom:** after one clean restart, kafka-python clients that each asked one broker every 10 s missed 4 of 12 groups from 60 s on. librdkafka's `list_groups` kept getting 16 entries, 4 of them with errors,
  and a request for a group's offsets to the broker that had listed it kept getting NOT_COORDINATOR.
- **Cause:** the coordinator assumed that every client also asks the delegate. Each delegation renewed itself, and the delegate listed an accepted partition to every client with that id.
- **Fix:** a coordinator delegates only in the 60 s after its return, and only for the Java client and librdkafka, whose APIs cannot select a broker. A delegate's obligation covers only those clients.
  The comparison of request counts, which had a known omission, is removed.
- **Cost:** other clients get duplicates for 60 s after a return, so the reproduction `known/listing-after-pause` fails. The decision's page shows that no rule passes it without an omission.
  The two symptoms other than the omission are those duplicates, and now end with them.
- **Test:** `CoordinatorMovesTest.delegatesOnlyForOneOverlapPeriodAfterItsReturn`, `ListingHistoryTest.refusesIfAnotherClientWithTheIdHasAskedOnlyTheCoordinator` and `refusesAfterAnOmissionUntilTheIdIsIdle`,
  and `GroupReadTest.listsEveryGroupAfterAPauseWhetherOrNotTheClientKnowsTheBroker`.
