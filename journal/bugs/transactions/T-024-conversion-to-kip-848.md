# T-24: a conversion to KIP-848 gives a partition two owners or none, or stalls

- **Found by:** a test of bugs that were reported against stock.
- **Symptom:** a partition was assigned while its cooperative owner still revoked it; new partitions stayed unassigned; a static member
  waited for its own predecessor's session.
- **Cause:** the conversion took the last classic assignment as complete and current, and waited for a rebalance that waited for the joining
  instance.
- **Fix:** owned partitions that nobody was assigned stay with their owner until it rejoins. An incomplete assignment raises the epoch. A
  joining instance removes its predecessor from a running rebalance.
- **Test:** `GroupConversionTest`.
- **Cost:** none.
- **Of the same kind:** a subscribed topic that was created since the last assignment is covered by the same check.
