# Q-12: a voter runs on a copy of its directory, and then on the original (open)

- **Found by:** an independent test of suspected limits.
- **Symptom:** The original voted at once, and elected a lagging voter while the holder of a commit was absent.
- **Cause:** The original and its witness still match, because the copy had a witness of its own.
- **Fix:** None. The original's files equal those after a plain restart. Peers could remember each voter's latest start, but the lagging
  voter may have been down during the copy's run. Only a survey of all voters at every restart covers that, which ends the tolerance of one
  failed voter. Neither was built.
- **Test:** None.
- **Cost:** None.
- **Same kind:** A virtual machine that is restored with its memory.
