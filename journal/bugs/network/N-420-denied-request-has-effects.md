# N-420: a denied request had effects, or was not logged

- **Found by:** an independent test of access control.
- **Symptom:** one denied EndTxn v1 raised a broker's failover time from 0.6 s to 9 s for 10 minutes. 500 denied CreateTopics appended 500 metadata records. Under an authorizer plug-in, denied creations and deletions of topics were in no log.
- **Cause:** `ExemptionRecorder` ran before the authorization. The controller skipped its confirmation of leadership only for a denial on the cluster. A check that was decided in advance with `logIfDenied` off stayed unlogged when the handler then needed it.
- **Fix:** the exemption needs the request's permissions. A denial of any kind, or of every item, needs no confirmation. Before a response is sent, the plug-in is asked again, with `logIfDenied`, about each denial that the handler needed and that is unlogged.
- **Cost:** one more call of the plug-in for such a request. A deposed controller can deny by ACLs that its successor has changed, as it already could on the cluster. An empty or invalid request is not denied, so it still costs a shared NoOp record.
- **Test:** `DeniedRequestTest` covers every API of both roles, under both kinds of authorizer. `ExemptionRecorderTest`.
