# R-12: After an ELR downgrade, a former last leader counts as complete

- **Found by:** an independent test of replication
- **Symptom:** A lagging replica won a comparison against an emptied one, without the third.
- **Cause:** Without the feature, nothing cleared `lastKnownElr`, and comparisons still read it.
- **Fix:** The downgrade clears the lists, any later change clears an inherited one, and comparisons ignore them without the feature.
- **Test:** `MinIsrChangeTest.lastLeaderFromBeforeAnElrDowngradeDoesNotCountAsComplete`
- **Cost:** None.
