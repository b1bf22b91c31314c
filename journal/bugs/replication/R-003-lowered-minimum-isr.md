# R-3: Outdated replicas win a comparison after the minimum ISR is lowered

- **Found by:** an independent test that checked client histories, and an independent test of replication
- **Symptom:** Two rebooted followers still counted as complete after the leader had committed alone under a lowered minimum, and one was
  elected.
- **Cause:** `UnverifiedReplicas` relied on the ClearElrRecord to change the partition, which it does not if the ELR is empty.
- **Fix:** `MinIsrChanges` handles every change of an effective minimum, and clears the ELR and the unverified replicas together.
- **Test:** `MinIsrChangeTest.unverifiedReplicasStopCountingUnderALoweredMinimum`, `.enablingTheElrAgainRevivesNoMember`
- **Cost:** None.
- **Same kind:** Disabling the ELR feature, lowering the minimum and enabling it revived members; both changes of the feature now clear the
  lists. A leader that is elected from the ELR with a minimum of 1 no longer leaves other members eligible.
