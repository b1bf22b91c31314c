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
- **Expected to fail:** `KnownQuorumBugsTest.isolatedCopyOfASoleVoterWithoutOtherBootstrapServersDoesNotLead`.
