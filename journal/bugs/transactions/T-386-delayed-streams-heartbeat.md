# T-386: a delayed heartbeat makes a streams task active on two members

- **Found by:** an independent test of the promises.
- **Symptom:** a member's join arrived after its own retry, and its running task went to another member.
- **Cause:** only consumer groups ordered a member's heartbeats by their connections.
- **Fix:** `HeartbeatOrder` applies to the members of consumer, share and streams groups.
- **Cost:** after a coordinator's move, the first join or leave on an older connection waits 1 s, and a revoking streams member reconnects. The limit of [T-70](T-070-sarama-rewind.md) remains.
- **Test:** `refusesAHeartbeatThatItsRetryHasOvertaken` in `StreamsGroupTest` and `ShareGroupTest`, and the simulator's `group-states`.
