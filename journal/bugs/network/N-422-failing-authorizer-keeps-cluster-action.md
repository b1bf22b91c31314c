# N-422: a failing authorizer kept a revoked `CLUSTER_ACTION` without a bound

- **Found by:** an independent review of the known issues, by reading. The test reproduces it.
- **Symptom:** while a plug-in threw or hung for a principal, as it may for a deleted user, that principal could forward requests as anybody, write markers and read all data.
- **Cause:** each failure renewed the remembered grant, for every API ([N-141](N-141-revoked-cluster-action-still-allowed.md)).
- **Fix:** an unconfirmed grant serves only the quorum, the brokers' sessions and replication, and only for 10 minutes from the first failure. Other requests wait for the plug-in, and a failure closes their connection, since a denial can be fatal to a node. Counting from the last answer would refuse the first vote after a quiet hour.
- **Cost:** markers, forwarded requests and share state stall on a node whose plug-in fails, and after 10 minutes so do heartbeats and replication. Stock stops all at once. A revoked principal can still fetch for those 10 minutes.
- **Test:** `NodeGrantsTest.limitsTheApisAndTheDurationOfAGrantThatTheAuthorizerFailsToConfirm`.
