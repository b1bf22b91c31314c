# T-464: two lost heartbeat responses fence a live member

- **Found by:** an independent test of the core.
- **Symptom:** the group's epoch rose before each of two lost responses. The member got FENCED_MEMBER_EPOCH, and gave up a partition that had never moved. Stock does the same.
- **Cause:** each new epoch replaced the stored previous one, even if the member had never sent the current one. A member that had missed a revocation was fenced for owning that partition.
- **Fix:** for consumer and streams members, `MemberEpochs` stores the epoch that the member last sent as the previous one, and accepts any from there on. The member may still own what it has to revoke.
- **Cost:** none.
- **Tests:** `acceptsAMemberThatHasMissedSeveralResponses` in `ConsumerGroupTest` and `StreamsGroupTest`.
