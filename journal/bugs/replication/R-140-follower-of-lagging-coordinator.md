# R-140: the name reuse barrier trusted a follower of a lagging coordinator

- **Found by:** an [independent test](../../checks/metadata-0.4.0.md), from reading the barrier.
- **Symptom:** a coordinator lacked a deletion that its followers had applied. All three then lost the controller. After their fencing, CreateTopics succeeded.
  The coordinator returned the deleted topic's offset, and acknowledged a commit that was absent after the healing. Release 0.3.0 did the same.
- **Cause:** a deletion stops the followers of the deleted topic, but not those of `__consumer_offsets` or `__transaction_state`. Only the change of leader does.
- **Fix:** if a fenced broker lacks the deletion, a member of each coordinator's ISR must have applied that fencing too.
- **Cost:** one more heartbeat interval after such a fencing.
- **Test:** `NameReuseBarrierTest.refusesUntilAFollowerHasAppliedTheFencingOfALaggingCoordinator`.
