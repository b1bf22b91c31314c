# N-427: under a plug-in, a group with many topics could not be described

- **Found by:** an independent test of access control.
- **Symptom:** `kafka-consumer-groups.sh --describe` timed out after over 30 closed connections.
- **Cause:** the handler stopped at the first undecided topic, so each of its 8 runs revealed one check.
- **Fix:** the group handlers check every topic before they decide.
- **Cost:** none.
- **Test:** `GroupRequestsTest.checksEveryTopicAfterADenial`.
