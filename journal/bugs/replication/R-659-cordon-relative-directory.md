# R-659: a relative log directory cannot be cordoned by its absolute path

- **Found by:** an independent test of Kafka's incident reports (KAFKA-20901).
- **Symptom:** With relative `log.dirs`, setting `cordoned.log.dirs` to a directory's absolute path gets INVALID_REQUEST. Stock 4.4.0 shares it.
- **Cause:** `BrokerConfigChecks.checkCordonedDirectories` compares the paths as text.
- **Fix:** The check and the heartbeat compare normalized absolute paths, through one function.
- **Cost:** Stock still expects the spelling of `log.dirs`. Restore it before a rollback to stock.
- **Test:** `CordonTest.cordonsARelativeDirectoryByItsAbsolutePath`
