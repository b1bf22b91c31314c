# R-55: A swap could delete the only later copy of the metadata

- **Found by:** a review of the fix of [R-48](R-048-orphaned-config-survives-swap.md). The case with a restored quorum was not run.
- **Symptom:** A swapped broker deleted its `__cluster_metadata-0` if it had a topic config that the quorum lacked. A restored quorum lacks such configs too.
- **Cause:** Only the end offsets were compared, and a restored quorum can have passed the broker's with other records.
- **Fix:** The directory becomes a stray, with a warning. That blocks no rollback: stock reads the topic from the name, and skips `__cluster_metadata`.
- **Test:** `OrphanedConfigSwapTest` checks the stray, and starts stock beside it. With the fix reverted, its three cases fail on the missing snapshot.
- **Cost:** One copy of the metadata log, and the warning about strays at each start, until an operator removes it.
- **Former limit:** Such a broker followed the restored quorum without reporting another history, as an independent test of the core showed. It now logs the error of any other node
  if a forced recovery may separate its epoch from the quorum's, and names the stray. Test: `RestoredMetadataTest.swappedBrokerReportsLostMetadataThatIncludesATopicConfig`.
