# Q-762: a broker with a backlog never leaves a slow source

- **Found by:** an independent test of the fix of [Q-761](Q-761-overload-moves-brokers-to-the-voters.md), which caused it.
- **Symptom:** A restarted broker stayed with a follower behind a link of 1 Mbit/s, although the other voters' links were fast. It was unfenced while its lag grew, and a new topic on it accepted a record only after 16 s.
- **Cause:** `SourceFetcher` did not judge a source during a backlog, and no timeout ends a response that keeps arriving.
- **Fix:** During a backlog, a response that takes over 400 ms moves the broker to its next source, and to the leader only if the backlog grows. The slow source is probed again after 5 s, but not while another source serves the backlog. [Q-1180](Q-1180-backlog-ignores-a-recovered-source.md) limits that to a fast source.
  A first limit of 600 ms passed in the simulator and failed on real processes, where each response held one batch and took 530 ms.
- **Rerun:** Unfenced after 1.1 and 1.3 s, and every new topic accepted a record within 0.1 s.
- **Cost:** If all its sources are slow, as on its own slow link, a broker receives some responses from several of them. At 500 kbit/s, with batches of 6 s, it was unfenced after 54 s instead of 35 (one run each).
  There, a second response queues behind the first, so its source can count as silent. The effect on a returning zone was not measured. A broker whose backlog shrinks stays with its last source, however slow that is.
- **Tests:** `RelaySourceTest.leavesSlowFollowersDuringABacklog` and `staysWithSlowFollowersWhileTheBacklogShrinks`.
