# R-659: a relative log directory cannot be cordoned by its absolute path (open)

- **Found by:** an independent test of Kafka's incident reports (KAFKA-20901).
- **Symptom:** With relative `log.dirs`, setting `cordoned.log.dirs` to a directory's absolute path gets INVALID_REQUEST. Stock 4.4.0 shares it.
- **Cause:** `BrokerConfigChecks.checkCordonedDirectories` compares the paths as text.
- **Fix, not built:** Compare absolute paths.
- **Test:** `KnownCordonBugsTest.cordonsARelativeDirectoryByItsAbsolutePath`, expected to fail.
