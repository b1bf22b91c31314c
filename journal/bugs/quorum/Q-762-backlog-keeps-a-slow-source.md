# Q-762: a broker with a backlog never leaves a slow source

- **Found by:** an independent test of the fix of [Q-761](Q-761-overload-moves-brokers-to-the-voters.md), which caused it.
- **Symptom:** A restarted broker stayed with a follower behind a link of 1 Mbit/s, although the other voters' links were fast. It was unfenced while its lag grew, and a new topic on it accepted a record only after 16 s.
- **Cause:** `SourceFetcher` did not judge a source during a backlog, and no timeout ends a response that keeps arriving.
- **Fix:** During a backlog, a response that takes over 400 ms moves the broker to its next source, and to the leader only if the backlog grows. The slow source is probed again after 5 s.
  A first limit of 600 ms passed in the simulator and failed on real processes, where each response held one batch and took 530 ms.
- **Rerun:** Unfenced after 1.1 s, and 12 new topics accepted a record within 0.1 s (one run).
- **Cost:** If all its sources are slow, as on its own slow link, a broker receives up to two responses twice in every 5 s. A broker whose backlog shrinks stays with its last source, however slow that is.
- **Tests:** `RelaySourceTest.leavesSlowFollowersDuringABacklog` and `staysWithSlowFollowersWhileTheBacklogShrinks`.
