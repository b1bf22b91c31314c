# T-540: a share group's position restarts at the wrong offset

- **Found by:** an independent test of [T-385](T-385-position-in-former-log.md)'s fix, which caused the first three symptoms.
- **Symptom:** an unclean election that lost 10 records repeated 5,000 since an earlier reassignment. Under a stock share coordinator, a reset after such an election was undone. A reset beyond the log's end
  delivered the whole topic. A reset before an unclean election skipped new records.
- **Cause:** the stored leader epoch did not identify the position's log. A leader kept it while it continued in later epochs, a reset stored none, and a stock coordinator's reset stores 0.
- **Fix:** the stored epoch is that of the latest use or reset, and a lost position restarts at its end. A leader that continues reads the state in its new epoch. A reset in the epoch `e` stores `-2 - e`,
  which still marks the state as unread. A stock coordinator's 0 counts as unknown, so only a position beyond the log's end restarts: at an unclean election that the leader has seen, or else at that end.
- **Failed:** restarting at the first unclean election that the leader has seen. After a restart and a second election, it skipped the records between the two.
- **Cost:** one read for each loaded share partition and epoch. Stock and 0.4.0 load the negative epoch. Under a stock share coordinator, a state of epoch 0 skips records again, as in 0.4.0, if the log has grown past it:
  its summary equals that of a later reset. Repeating records remains possible if a stock or 0.4.0 leader continued in later epochs, or if a reset by 0.4.0, or by a stock coordinator that has since moved, follows the election.
- **Test:** in `ShareLeaderStateTest`, `repeatsNoRecordOfALeaderThatContinuedInALaterEpoch`, `deliversTheRecordsBelowAResetThatPrecedesAnUncleanElection` and `startsAtTheLogEndAfterAResetBeyondIt`, and `StoredLeaderEpochsTest`.
  Expected to fail: `KnownStockShareBugsTest.deliversTheRecordsThatReplaceLostOnesOfEpochZero` and `ShareLeaderStateTest.deliversTheRecordsThatReplaceLostOnesAfterAWriteOfRelease04`.
- **Later:** a state that a current leader has written to a current coordinator [has the log's epochs](../../decisions/coordinators/share-log-epochs.md), and needs none of these rules.
- **No fix exists under a stock share coordinator.** Take a reset to offset 1 and an unclean election that loses offset 0, in either order, and then two new records. A group that was reset before the election must get both, and one that was reset after it only the second.
  A stock coordinator stores the leader epoch 0 for both, and no API of it returns a time. No Towline broker takes part in the reset, and the log is the same. So any leader answers one of the two wrongly.
  A state that stock or 0.4.0 wrote last is ambiguous in the same way: the epoch 5 at offset 100, beside a log whose epoch 6 starts at 50, follows both a loss and a leader that continued.
