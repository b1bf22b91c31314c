# N-361: a user without ACLs ends a broker that has an authorizer plug-in

- **Found by:** an independent test of access control.
- **Symptom:** 128 idle connections, each after one denied Fetch of 10,000 topic names, ended a broker of 400 MiB.
- **Cause:** a connection keeps its sessions' topics, to ask the plug-in about them before each later request. Only their number was bounded. The same held for the checks that the broker learns from closed connections.
- **Fix:** the topics count toward the connection's `client_traffic`, so a full pool closes the connections that hold most. Learned checks are bounded at 4 MiB.
- **Cost:** with a plug-in, a consumer's connection holds about 150 bytes of that pool for each topic.
- **Test:** `SessionTopicsTest`.
