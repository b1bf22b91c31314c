# Q-4: a voter that is restored to its standalone time leads alone

- **Found by:** an independent test of suspected limits.
- **Symptom:** It deposed the intact majority, whose voters exited and then truncated committed records at their next start. With every
  bootstrap server listed, nobody was elected instead.
- **Cause:** Its survey had only its own voter set, ignored campaigns from outside it, and reported its log end to nobody. The other voters
  forgot at a restart what had committed.
- **Fix:** A probe carries its sender's address, so the restored voter finds and surveys the later voter set (`SurveyScope`). A campaign
  from outside with a later log blocks it. Log ends also come from the answers to probes. A copy that is cut off and has no other bootstrap
  server cannot be told from a real quorum of one, so a sole voter with such a list refuses AddRaftVoter (`AdditionRules`). The alternative,
  an operator's command after every reboot of a single node, was rejected. A node stores `towline-commit-point` before it halts with `Cannot
  truncate committed records`, and so halts at every later start too.
- **Test:** `DynamicRecoveryTest.volumeRestoredToSoleVoterLosesNoCommitAfterPowerLoss` and
  `.soleVoterWithoutOtherBootstrapServersAddsNoVoter`; `DriverFaultTest.keepsCommittedRecordsThatItsLeaderLacksAcrossRestarts`.
- **Cost:** Growing a standalone quorum needs two bootstrap servers, unlike on stock. One new file. A quorum that has already grown is
  protected against the cut-off copy only once its operator extends the list.
- **Same kind:** A snapshot below the committed offset replaced the log without that check
  (`ReplicationTest.haltsInsteadOfLoadingSnapshotBelowCommittedRecords`).
- **Regression:** A leader that had removed itself from a quorum of two campaigned with a later log, and blocked the remaining voter for
  good (`quorum` seed 743). A campaign no longer blocks once its sender has reported the surveyed voters
  (`DynamicRecoveryTest.remainingVoterResumesWhileItsRemovedLeaderHasTheLongerLog`).
- **No fix for the cut-off copy:** Take a sole voter that loses power at time t, and one that grows after t and is then restored to t, with
  its configuration, and cut off. Both have the same disk and no witness, know no other address and receive nothing. A single node must
  resume after a power loss without an operator, so the copy leads too. Nothing that the growth writes can reach a copy from before it.
- **After the links heal:** Both sides led for good if their epochs were equal. A later epoch of the copy halted the intact voters. Now a sole
  voter that leads halts at a BeginQuorumEpoch for its own key from a leader that its history rules out, and answers without its epoch
  (`ForkCheck`, `ForkTest`). It first stores `towline-fork` and refuses every later start: as a follower it could join two logs that use
  one epoch. What it committed alone stays in its log only. [Q-40](Q-040-fork-with-snapshot.md) covers the other requests.
- **Expected to fail:** `KnownQuorumBugsTest.isolatedCopyOfASoleVoterWithoutOtherBootstrapServersDoesNotLead`.
