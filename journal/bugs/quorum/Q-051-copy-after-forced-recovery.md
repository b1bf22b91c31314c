# Q-51: a copy from just after `quorum recover` led alone

- **Found by:** an independent check of the fix of [Q-45](Q-045-election-as-forced-recovery.md).
- **Symptom:** A recovered sole voter's directory was copied before its first start, and the quorum then grew to three. After a reboot with that copy,
  the node led alone and acknowledged a change that was lost, although it listed every bootstrap server.
- **Cause:** A log that ends with the forced record skipped `SmallQuorumCheck`, also without the witness that the command had written.
- **Fix:** Only a peer's forced log skips that check (`LogBoundQuery.isVoterSetUsable`).
- **Test:** `DynamicRecoveryTest.copyThatEndsWithAForcedRecoveryDoesNotLeadAlone`.
- **Cost:** If the witness is lost between the command and the first start, a dynamic quorum of one or two waits for its bootstrap servers or `quorum trust`,
  as after any other reboot (`.rebootAfterAForcedRecoveryNeedsTheBootstrapServersOrTrust`).
- **Same kind:** With three or more voters, a forced log already needs the answers of its peers.
