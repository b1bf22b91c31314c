# R-321: a released broker counted as stopped while it served

- **Found by:** an independent test of the metadata path.
- **Symptom:** a lagging sole replica got SIGTERM while a re-creation waited for it. The creation succeeded, and the broker acknowledged 56 to 86 records into the deleted topic.
- **Cause:** every `shouldShutDown` counted as a stop, although the broker keeps its listeners and its outdated leaderships for a while.
- **Fix:** a controlled shutdown ends only once the broker itself has applied its resignations, and no other release counts.
- **Cost:** a leader whose metadata lags stops later. A broker that stops without a deletion and without a leadership can block that name until it returns.
- **Test:** `NameReuseBarrierTest.refusesAfterTheReleaseOfABrokerThatLacksTheDeletion`, `.releasesALeaderOnlyOnceItHasAppliedItsResignation`, `RecreationScenarioTest`.
