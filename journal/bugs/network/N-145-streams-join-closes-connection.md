# N-145: a streams group's first heartbeat closed its connection under an authorizer plug-in

- **Found by:** an [independent test](../../checks/plug-ins-0.4.0.md). No release has it.
- **Symptom:** if the topology's internal topics did not exist, the join closed the connection and created no topic.
- **Cause:** `ExpectedChecks` lacked `CREATE` for them.
- **Fix:** a heartbeat with a topology lists those checks. A later heartbeat names no topics, so it can still close the connection once if they are missing, after which `LearnedChecks` has them.
- **Test:** `ExpectedChecksTest`.
