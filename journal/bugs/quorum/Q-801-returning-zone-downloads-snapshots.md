# Q-801: a returning zone downloads snapshots although the log is there

- **Found by:** a [zone's power loss at 1,008 brokers](../../measurements/zone-loss-at-1008-brokers.md).
- **Symptom:** 279 of 336 brokers downloaded a snapshot of 1.2 million partitions in place of 1.2 million records of log. The median broker served after 33 s instead of 16.
- **Cause:** `FetchPolicy.needsSnapshot` kept stock's rule that a sender whose last epoch is below that of the earliest snapshot gets a snapshot. The new leader had written its first one just after its election, and its log still began at 0.
  The two returning voters therefore replaced their logs, and by reading could then serve no broker from them. A log that retention has cut during an outage has the same effect, and there the download is necessary.
- **Fix:** outside strict mode, a node serves its log whenever that holds the sender's last record. A far-behind observer still gets a snapshot if that is cheaper.
- **Cost:** a returning voter replays the retained log where it used to load a snapshot, as it always did within one epoch.
- **Test:** `EarlySnapshotTest.leaderServesItsLogToASenderFromBeforeItsFirstSnapshotsEpoch`. The case of `leaderReportsADivergenceThatItsSnapshotWouldHide` without a divergence asserted the old rule, and is now that test's first.
