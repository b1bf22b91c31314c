# R-27: An ELR member from before a downgrade is elected

- **Found by:** an independent test that checked client histories
- **Symptom:** The feature was disabled, the minimum ISR lowered and raised, and the feature enabled again. The old member lacked a record.
- **Cause:** No change of the feature cleared the ELR.
- **Fix:** Both do, with the fix of [R-3](R-003-lowered-minimum-isr.md).
- **Test:** `MinIsrChangeTest.enablingTheElrAgainRevivesNoMember`
- **Cost:** None.
