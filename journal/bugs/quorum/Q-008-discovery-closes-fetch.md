# Q-8: leader discovery closes the Fetch connection

- **Found by:** an independent test of the quorum.
- **Symptom:** After a short outage, a broker on a slow link never fetched again if two settings spelled the leader's address differently.
- **Cause:** `PeerConnections` kept one connection for each node id and lane, so `Fetcher` and `LeaderDiscovery` closed each other's.
- **Fix:** The key includes the endpoint, as in the simulator. A connection to a replaced endpoint is closed only after 10 idle minutes.
- **Test:** `PeerConnectionsTest`.
- **Cost:** One more connection for each such spelling.
- **Same kind:** The same conflict on the control lane ends with it.
