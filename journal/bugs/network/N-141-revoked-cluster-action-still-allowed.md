# N-141: a slow authorizer's revoked `CLUSTER_ACTION` was still allowed

- **Found by:** an [independent test](../../checks/plug-ins-0.4.0.md). No release has it.
- **Symptom:** an authorizer plug-in took 100 ms per decision. 8 s after it had revoked a principal's `CLUSTER_ACTION`, that principal's WriteTxnMarkers succeeded, 3 of 3 times. Stock denied it, and so did Towline with a fast authorizer.
- **Cause:** a remembered grant of any age waited only 50 ms for the new answer. An ordinary remote look-up therefore counted as a hang.
- **Fix:** a grant that is older than 3 s waits 1 s. A slower authorizer still counts as hanging, which plug-ins.md states.
- **Rejected, by reading:** waiting for the plug-in's timeout, since a vote or a new leader's first replica Fetch also follows a pause, and would stall for 10 s. Asking again on a timer would fill an audit log for principals that have left.
- **Test:** `NodeGrantsTest.waitsForASlowDenialBeforeItUsesAnOldGrant`.
