# D-39: a former leader keeps uncommitted records at the offsets of a lost first segment (open)

- **Found by:** an independent test of storage fixes.
- **Symptom:** a leader crashed with unreplicated records. Its successor acknowledged others at those offsets, and lost its first segment. The former leader
  joined the ISR, and served its own records once it led. An all-stock cluster does not.
- **Cause:** since the fix of D-36, `LogBounds.findLostPrefixEnd` reports the filler's end as the end of every earlier epoch.
- **Why it stays open:** D-36 erased the only copy of acknowledged records, so its fix stays. Keeping the lost segment's epoch starts has not been tried.
