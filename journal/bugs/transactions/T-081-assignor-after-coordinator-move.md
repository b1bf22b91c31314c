# T-81: after a coordinator's move, a supported assignor is refused

- **Found by:** an independent test of clients.
- **Symptom:** in a group with `range` and `cooperative-sticky`, a consumer with only the second ended with INCONSISTENT_GROUP_PROTOCOL, as on stock.
- **Cause:** the log has only the selected protocol, and a new coordinator took it for each member's whole list.
- **Fix:** if only restored members lack a joining member's protocols, the group rebalances and the join gets COORDINATOR_LOAD_IN_PROGRESS. Its retry is checked against the full lists.
- **Test:** `ClassicGroupTest.learnsTheProtocolsOfRestoredMembersBeforeItRefusesAJoin`, and the original case on real processes.
- **Cost:** an incompatible consumer causes one rebalance after a move.
- **Regression:** in an independent test of groups, that rebalance waited for an absent static member, so a refused consumer stopped the group for up to that member's session.
  The fix was then limited to groups without static members.
- **With static members,** the rebalance now starts with the heartbeat by which all of them have shown that they run, counted from the join. The joining consumer retries until then, at most for an absent member's session.
  A static member that stops between its heartbeat and the last one still delays that rebalance. Test: `ClassicGroupTest.learnsTheProtocolsOfStaticMembersOnceAllHaveSentAHeartbeat`.
- **Of the same kind:** none. Classic members of a KIP-848 group are stored with all protocols.
