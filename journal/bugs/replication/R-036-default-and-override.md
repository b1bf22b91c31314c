# R-36: A lowered default minimum ISR and an override in one request clear nothing

- **Found by:** an independent test that checked client histories
- **Symptom:** Outdated replicas stayed eligible or complete while the leader committed alone, and one of them was elected.
- **Cause:** The changes were handled after all records. The topic then no longer used the default, and its own record had changed nothing.
- **Fix:** `MinIsrChanges` handles each record before it appends the next.
- **Test:** `MinIsrChangeTest.overrideInTheSameRequestDoesNotHideALoweredDefault`
- **Cost:** None.
