# Q-31: a follower names a leader without an address

- **Found by:** a check of the leads from an independent test of the quorum.
- **Symptom:** Shown in a unit test. By stock's source, a new stock broker halts on such a response.
- **Cause:** A restarted follower of a static quorum knows only its leader's first listener, and answered a Fetch on another with the id alone.
- **Fix:** It then names no leader.
- **Test:** `ReplicationTest.followerNamesItsLeaderOnlyWithAnAddressOnTheListener`.
- **Cost:** That broker asks another voter.
