# Q-37: a replaced dynamic voter with an earlier clock is taken for superseded

- **Found by:** an independent check of the repairs of [Q-12](Q-012-original-volume-restarts.md).
- **Symptom:** At its next plain restart it recovered, and with another voter down there was no leader.
- **Cause:** It first recovered before it was a voter, so no answer told it the generation of its predecessor, and it used only its clock.
- **Fix:** Every answer has the stored generation. A non-voter's own is still not stored.
- **Test:** `OutdatedWitnessTest.replacementWithAnEarlierClockIsNotSuperseded`.
- **Cost:** None.
- **Same kind:** None found; `quorum recover` has no peers to ask, and needs a right clock.
