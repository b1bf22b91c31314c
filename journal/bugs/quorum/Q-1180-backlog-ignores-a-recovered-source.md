# Q-1180: a broker with a backlog ignores a source that has recovered

- **Found by:** [an independent test](../../checks/remaining-fixes-and-removed-tests.md#finds) of the fix of [Q-762](Q-762-backlog-keeps-a-slow-source.md), which caused it. It was in no release.
- **Symptom:** Both followers' links to a restarted broker carried 100 KiB/s, and the first one then recovered. The broker stayed with the second, and served after 38 and 79 s instead of 3.6 s.
- **Cause:** `SourceFetcher.isProbeDue` excluded a source with a slow transfer for the whole backlog, however slow its successor was.
- **Fix:** That source is probed while the primary's response also takes over 400 ms. One backoff covers all sources: after 5, 15 and 45 s, and so on. A fast primary is kept, as before.
- **Rerun:** It served after 3.8 and 3.7 s. A new script repeated the case of Q-762: the broker left its slow follower, and was unfenced 1.2 s after its start (1.1 and 1.7 s before this fix).
- **Cost:** On its own slow link, each retry transfers a response twice. With about 4 MB at 200 KiB/s, a broker was unfenced after 55.5 and 56.3 s instead of 46.1 and 43.6 s (alternating runs on a busy machine).
  A source that recovers late waits for the next probe, for up to twice the time since the first slow transfer.
- **Rejected:** a backoff for each source. Two slow followers then alternated about every 5 s at first, and that case took 61.7 s (one run).
- **Tests:** `RelaySourceTest.returnsToARecoveredFollowerDuringABacklog`. `staysWithSlowFollowersWhileTheBacklogShrinks` now allows one change of follower in 10 s and two in 30 s, instead of none in 10 s.
