# Q-440: a copy that skipped its recovery did not supersede the original (partly open)

- **Found by:** an independent test of the core, from a limit of [Q-12](Q-012-original-volume-restarts.md).
- **Symptom:** A voter ran on a copy of its directory, with a copied witness or after `quorum trust`. The original and a lagging voter then elected a leader without an acknowledged change.
- **Cause:** Only a recovery raised the generation.
- **Fix:** A voter also raises it at each start, once its check has passed, and sends it to the other voters. One that is down learns it from the answers to its own check.
- **Failed attempts:** Raising it inside `quorum trust` would let a superseded directory pass its check, so that was not built. Withholding all messages until the write was durable delayed the acknowledgements of a voter with a stalled disk, which `OutdatedWitnessTest` showed.
- **Cost:** At each start of a voter, one synced file write on every voter and one request to each. No vote waits for them. `quorum trust` on a backup from before a later start now ends in a recovery.
- **Test:** `OutdatedWitnessTest.directoryDoesNotVoteAfterACopyThatSkippedItsRecovery`.
- **No fix exists** if the lagging voter was unreachable at the copy's start, and has not started beside an informed voter since. The copy equals a restarted voter, which must serve with a bare majority.
  The original and the lagging voter then have the disks and messages of a plain restart of both, after which they must elect. Repeating the announcement would narrow this to a voter that is absent throughout, and is untried.
  Expected to fail: `OutdatedWitnessTest.directoryDoesNotVoteWithAVoterThatMissedSuchACopy`.
