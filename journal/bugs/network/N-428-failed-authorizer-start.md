# N-428: a broker whose authorizer failed to start led partitions and served nobody

- **Found by:** an independent test of access control.
- **Symptom:** such a broker was ready, took its leaderships back and closed every connection, so its partitions took no write.
- **Cause:** nothing read the futures of the plug-in's `start`, and a failed one counted as unfinished.
- **Fix:** the node halts with status 70 when one fails, so its supervisor restarts it.
- **Cost:** none.
- **Test:** `AuthorizerStartTest`.
