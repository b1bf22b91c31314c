# Q-12: a voter runs on a copy of its directory, and then on the original

- **Found by:** an independent test of suspected limits.
- **Symptom:** The original voted at once, and elected a lagging voter while the holder of a commit was absent.
- **Cause:** The original and its witness still match, because the copy had a witness of its own.
- **Fix:** The copy must recover first, and its survey reaches a voter of every majority. Each recovery now has a *generation*, the time in
  milliseconds or one more than any known value, and an answer counts only once its sender has stored that in `towline-generations`.
  A voter that matches its witness neither votes nor leads until a majority, itself included, knows no later generation of it. If one
  does, it recovers (`GenerationCheck`). A recovering voter learns the others' generations again from their answers.
- **Test:** `OutdatedWitnessTest.supersededDirectoryDoesNotVoteWithItsWitness`.
- **Cost:** One new file, which every voter writes at each recovery of any of them. One probe to each voter at a start. A restarted static
  voter that can reach no majority does not vote. A voter with a stalled disk does not answer a recovery.
- **Same kind:** The former disk of a static voter that was replaced on another host; the same test covers it.
- **Not covered:** Stock and 0.2.0 voters store no generation, and `quorum trust` on the copy [skips the survey](Q-440-copy-skips-recovery.md). A virtual machine
  that is restored with its memory does not start again, and has the same generation.
  Beside a stock voter no fix is possible: it and the original have the disks and messages of a plain restart of both, after which they must elect.
- **Expected to fail:** `KnownQuorumBugsTest.supersededDirectoryElectsNoLaggingStockVoter`.

Checks of the fix found six gaps. `OutdatedWitnessTest` has a test for each.

| Gap | Fix |
|---|---|
| A reformatted voter confirmed the superseded directory | A recovering voter's answer counts only once every voter has answered |
| `quorum trust` accepted that directory | It is marked as incomplete |
| A removed directory with a dynamic voter's id superseded that voter | Only a directory in the voter set has a generation |
| A voter that was upgraded from 0.2.0 knew no generation | It stores those in the answers to its own check |
| A voter of five that recovered from a lost disk while the copy was down did not learn the copy's generation | An answer to a probe has every generation that its sender knows |
| The 4 s timeout of a dynamic quorum also ran while the candidate was reachable and had the same voters | Its answer cancels the timeout. [Q-38](Q-038-four-voters-beside-rebooted-one.md) therefore applies to dynamic quorums too |

## The timeout of a dynamic quorum

An old dynamic log may have no running voter's address, so the check passed 4 s after a request for a vote, unless that candidate answered a probe with the same voter ids.
A superseded directory then elected a lagging candidate. It equals a voter that was merely down during a change of addresses or voters, so only an operator can tell them apart.

- **Fix:** The timeout applies only after an operator's statement. One is `towline quorum trust`, for which the node asks in its log. It stores the log end in `towline-trusted-end`,
  and ends when the log changes. The other is the pre-vote of a log that ends with the record of `towline quorum recover`: the operator has chosen that log, so it cannot lag.
- **Tests:** `OutdatedWitnessTest.supersededDynamicDirectoryElectsNoCandidateThatItCannotReach`, `.dynamicVoterThatReachesNoVoterVotesOnceItIsTrusted` and
  `.dynamicVoterThatReachesNoVoterVotesForARecoveredLog`.
- **Cost:** An operator's command, if such a voter reaches no majority of its former voters and no leader can be elected without it.
- **Failed attempt:** 75ae68a6 accepted only `quorum trust`. After `quorum recover --voters` the other voters never voted, which broke the procedure for changed host names (`QuorumRecoveryTest`).

## A copy that runs stock

- **Found by:** an independent test of the promises. A voter was rolled back to stock on a copy of its directory, and committed a change with one other voter. The original and a lagging voter then elected a leader without it.
- **Cause:** Stock raises no generation.
- **Fix:** A controller that sees a registration change from Towline to stock raises that node's generation by one (`RollbackObserver`). A directory on which stock did run recovers at its next start anyway, and then takes the wall clock.
  Storing the registration's time or offset would also cover a replay at start-up. But a wrong clock, or `quorum recover`, would then send healthy voters into recovery.
- **Tests:** `RollbackObserverTest` and `OutdatedWitnessTest.directoryDoesNotVoteWithAVoterThatSawItsRollback`.
- **Cost:** A directory that is swapped back must start once before `quorum trust`, or the others take it for superseded.
- **No fix exists** if the lagging voter was down for the whole time of the copy, or `metadata.version` has no registrations. It and the original then have the disks and messages of a plain restart of both, after which they must elect.
  Expected to fail: `OutdatedWitnessTest.directoryDoesNotVoteWithAVoterThatMissedItsRollback`.
