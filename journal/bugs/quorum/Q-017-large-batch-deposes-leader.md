# Q-17: a large change on slow links deposes the leader

- **Found by:** an independent test of the quorum.
- **Symptom:** Each attempt of a 5 MB change at 50 Mbit/s caused an election.
- **Cause:** A follower counted the time for which a response was arriving as silence.
- **Fix:** While bytes keep arriving, it waits for the whole fetch timeout.
- **Test:** `ReplicationTest.suspectsNoLeaderWhileItsResponseIsArriving`.
- **Cost:** None.
- **Same kind:** A batch that takes longer than `controller.quorum.fetch.timeout.ms` or the request timeout to arrive still needs higher
  values, as on stock.
