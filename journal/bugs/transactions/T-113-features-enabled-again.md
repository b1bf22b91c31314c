# T-113: share groups stall after their feature is enabled in a mixed cluster

- **Found by:** [an independent test](../../checks/groups-0.4.0.md).
- **Symptom:** with two stock brokers and one Towline broker, `kafka-features.sh upgrade --release-version 4.4` succeeded under either kind of controller. A share consumer then got 0 of 30 records and no error.
- **Cause:** only a broker's first start [checked the features](../../decisions/coordinators/stock-broker-features.md).
- **Fix:** a Towline controller refuses to enable `share.version` or `streams.version` while both kinds of broker are registered, and names `--feature` as the remedy (`StockFeatureTest`).
- **Open:** a stock controller accepts the command. A stock broker can also join, or be rolled back in, a Towline cluster that has them enabled. `towline status` warns in both cases.
- **Why:** a stock controller checks only the ranges in the registrations, which last as long as the process. A range of 0 would make it refuse `upgrade --release-version` after the last swap too,
  where that command is harmless. Refusing a stock broker's registration would block a rollback.
- **Expected to fail:** one assertion of `StockFeatureTest.refusesAFirstStartUntilTheFeaturesAreDisabledAndNeverARestart`.
