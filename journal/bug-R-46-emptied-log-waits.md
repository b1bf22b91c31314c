# R-46: a partition with an emptied log stays offline without a divergence (open)

- **Found by:** an independent test of elections.
- **Symptom:** a leader lost power with an uncommitted record. Its successor from the ELR emptied its log by retention, and lost power too. With all
  brokers running, the partition had no leader. 0.2.0 elects one.
- **Cause:** since the fix of R-41, `LogRanking.compareWithEmptiedLog` cannot rank an emptied log, which reports no epoch.
- **Why it stays open:** R-41 lost records, so its fix stays. Reporting the last epoch of an emptied log would decide the case; that change is unfinished.
