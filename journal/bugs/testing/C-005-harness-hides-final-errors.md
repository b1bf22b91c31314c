# C-5: the fault harness hid final errors

- **Found by:** a review of the checks at 6cf777d1.
- **Symptom:** `TransactionalProducer` only counted fatal transaction errors, and `TopicChannel` dropped INVALID_REPLICATION_FACTOR.
- **Cause:** both exemptions also covered Towline's own answers.
- **Fix:** an unjustified fatal transaction error is a violation, except with stock brokers (10213f0c). 827fae27 changed `TopicChannel` after R-18.
- **Test:** `RandomFaultTest` runs both checks. The transaction check has not been seen to fire.
- **Cost:** none.
