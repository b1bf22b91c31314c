# Q-150: in a large cluster, a follower that was cut off served consumers for 16 s

- **Found by:** an [independent test](../../checks/relays-0.4.0.md), before the release.
- **Symptom:** with 1,000 registered brokers and follower reads, a follower that lost only the link to its leader answered consumers for 15.9 s. The guarantee is 3.5 s.
  It could not learn of a later commit of records that it held, so its consumers waited for those.
- **Cause:** a follower infers its contact from the leader's responses, and an idle poll lasted 15 ms for each registered broker.
- **Fix:** a broker with follower reads does not ask for the long poll. Its idle traffic between brokers is that of release 0.3.0.
- **Rejected:** a short deadline with a long poll, which sends the consumers of every idle partition to the leader. A short poll only toward leaders whose partitions
  have consumers on this broker would save packets, but needs state for each leader and an interruption at the first consumer.
- **Test:** `FollowerReadTest.endsAPollOnceItHasLostItsLeader`.
