# U-7: a forwarded change could run twice after a rollback to stock

**Found by:** a review of forwarding-at-most-once.md.

**How it showed:** In a unit test, a broker whose metadata lagged took a stock leader for the Towline process that it had replaced. It
resent at once after NOT_CONTROLLER, which stock also sends for appended records. It was not reproduced on real processes.

**Cause:** The kind of the controller came from a registration of any age.

**Fix:** The broker trusts the refusal only once it has replayed a record of that leader's epoch, and so every earlier registration.

**Test:** `ForwarderTest.trustsARefusalOnlyOnceItHasReplayedTheEpochOfItsSender`.

**Cost:** After an election, a refused change waits until the broker has the new epoch's first commit.

**Of the same kind:** One window remains: stock is elected, appends the change and is deposed, all before its own registration commits.
Neither its replies nor its epoch's records differ from Towline's until then.

**Expected to fail:** `KnownForwardingBugsTest.doesNotResendAfterARefusalByAStockLeaderThatHasNotRegistered`.
