# T-621: with a delivery limit of 2, redeliveries are slow

- **Found by:** an independent test of the fix of [T-465](T-465-limit-of-two-archives-batch.md), 24d99d6c. No release has it.
- **Symptom:** 30,000 records, of which the application released 10% once, took 11.3 s instead of 1.1 s. After a consumer had closed without acknowledging 400 records, the next one got 25 of them in 25 s with `share.acquire.mode=record_limit` and three brokers.
- **Cause:** every record became a suspect after one delivery, so each redelivery took a fetch of its own. In `record_limit` mode, the Java consumer asks one broker at a time, and waits for `fetch.max.wait.ms` at each idle one.
- **Fix:** one delivery makes a suspect only of an abandoned record. A released one needs two, as in release 0.4.0.
- **Cost:** with that limit, released records share their last attempt again, so a crash during it archives all of them.
- **Test:** `InFlightRecordsTest.redeliversRecordsTogetherAfterOneRelease`.
- **Open:** abandoned records still take one fetch each. With two attempts, any record that shares its second one with a fatal record is archived unprocessed, which is T-465. That loss is worse than the delay, so its fix stays.
  - Exempting a session that the consumer has closed would not be safe: an exception inside `try (consumer)` closes it in the same way.
  - Not counting a shared last attempt would deliver records more often than the limit.
  - An idle broker could end its wait early, but it does not know that the member has records elsewhere. It would have to ask the arbiter in every idle fetch of every group. That was not built.
- **Expected to fail:** `InFlightRecordsTest.redeliversAbandonedRecordsTogetherAtALimitOfTwo`.
