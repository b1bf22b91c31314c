# N-30: preflight passed a controller whose metadata directory had changed

- **Found by:** an independent test of operations, by reading. The test below reproduced it.
- **Symptom:** `preflight` reported no failure for directories that `towline server` refuses.
- **Cause:** Only start-up and `format` called `MetadataLogLocation.requireUnchanged`.
- **Fix:** `preflight` calls it too.
- **Test:** `OperatorCommandsTest.inspectsASecuredMixedQuorumAndTransfersLeadership`.
- **Cost:** None.
- **Same kind:** Start-up also locks the directories, which `preflight` cannot do beside a running node.
