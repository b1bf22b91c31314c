# Q-761: overload moves the brokers from their sources to the voters

- **Found by:** a review of the relay tree under a zone's loss and return, and then the simulator.
- **Symptom:** A child whose second relay was lost moved to the only follower as soon as its relay lagged that follower by 50 ms, although the follower's link caused the lag.
  A returning broker left a follower whose response took over 50 ms while the leader committed, and fetched its backlog from the leader. A silence of 600 ms restarted a snapshot download.
- **Cause:** `SourceFetcher` applied the limit for a choice between equal sources also to a move toward the leader, and to a backlog.
- **Fix:** [A source is not judged during a backlog, and the last relay only by its progress](../../decisions/delivery/tree-under-overload.md). Only the request timeout ends a download.
- **Cost:** A source that goes silent during a backlog, or as the last relay, delays its children by 600 ms instead of 100.
- **Tests:** `RelaySourceTest.staysWithItsLastRelayWhileThatAdvances` and `catchesUpFromABusyFollowerWhileTheLeaderCommits`.
