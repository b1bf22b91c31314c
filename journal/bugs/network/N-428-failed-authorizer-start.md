# N-428: a broker whose authorizer failed to start led partitions and served nobody

- **Found by:** an independent test of access control.
- **Symptom:** such a broker was ready, took its leaderships back and closed every connection, so its partitions took no write.
- **Cause:** nothing read the futures of the plug-in's `start`, and a failed one counted as unfinished.
- **Fix:** the node halts with status 70 when one fails, so its supervisor restarts it. A broker stays fenced until the future of one of its listeners completes. Waiting for more would [deadlock a plug-in](N-622-authorizer-reads-own-broker.md) that reads its policy from the cluster through that one.
- **Cost:** a broker's start includes its plug-in's.
- **Test:** `AuthorizerStartTest`, `SlowAuthorizerStartTest`.
