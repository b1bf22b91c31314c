# T-112: a live member's session expires during a quorum outage

- **Found by:** a reproduction of [C-13](../testing/C-013-session-expires-in-long-outage.md).
- **Symptom:** the controller and a follower of the group's partition stopped for 60 s. The coordinator removed a live Java KIP-848 member, which rejoined and read its records again. Stock 4.4.0 kept it.
  If the member was fetching its offsets, `poll` also threw `UnknownMemberIdException`.
- **Cause:** the coordinator could not confirm its leadership, so it refused heartbeats and every broker refused its lookup ([T-7](T-007-deposed-coordinator-heartbeat.md)). Its session timers kept running.
  A commit to the same partition hid the bug, because the reload after a failed append restarts all sessions.
- **Fix:** after a failed confirmation, the coordinator repeats it every 3 s until it succeeds. No session of either protocol ends within 15 s of a failure, which covers a client's reconnection backoff and heartbeat interval.
  A reload after every failed confirmation was not built: it would also discard running rebalances.
- **Cost:** a member that died during the outage keeps its partitions for up to 15 s after it.
- **Test:** `ConsumerGroupTest.expiresNoSessionWhileTheLeadershipIsUnconfirmed`.
