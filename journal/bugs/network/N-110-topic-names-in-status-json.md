# N-110: `/status.json` names topics although ACLs are on

- **Found by:** reading the report while adding names to it.
- **Symptom:** `topicsWithMinIsrOne` listed every replicated topic that sets `min.insync.replicas=1`, without authentication, while `/metrics` hid topic names.
- **Cause:** `towline.http.topic.metrics` applied only to `/metrics`.
- **Fix:** It applies to every name on both endpoints.
- **Test:** `BalanceCommandsTest.namesClientsAndGroupsOnlyToAuthorizedReaders`, whose topic sets that value.
