# T-113: share groups stall after their feature is enabled in a mixed cluster

- **Found by:** [an independent test](../../checks/groups-0.4.0.md).
- **Symptom:** with two stock brokers and one Towline broker, `kafka-features.sh upgrade --release-version 4.4` succeeded under either kind of controller. A share consumer then got 0 of 30 records and no error.
- **Cause:** only a broker's first start [checked the features](../../decisions/coordinators/stock-broker-features.md).
- **First fix:** a Towline controller refused to enable either feature while both kinds of broker were registered. A stock controller checks only the registered ranges, so it still accepted the command.
- **Fix:** brokers serve both group types. The refusal remains for brokers of release 0.3.0.
- **Test:** `ShareSwapTest`, `ExactlyOnceStreamsTest` and `GroupFeatureUpgradeTest`.
