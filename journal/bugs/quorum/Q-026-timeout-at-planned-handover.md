# Q-26: a change times out at a planned handover

- **Found by:** a test of admin requests through stock brokers.
- **Symptom:** At a SIGTERM of the leader, one call in some runs failed with REQUEST_TIMED_OUT.
- **Cause:** An append during the handover is dropped, and only a record of the next epoch proves that. The process stopped as soon as it
  knew its successor.
- **Fix:** It stays until it has delivered the successor's first commit, within the same 2 s, and replays that before the controller stops.
  The request then gets NOT_CONTROLLER, and is resent.
- **Test:** `ElectionTest.stoppingLeaderLearnsTheOutcomeOfItsLastAppends`.
- **Cost:** A leader stops one commit later.
- **Same kind:** A request of several batches, of which only some have committed, still times out.
