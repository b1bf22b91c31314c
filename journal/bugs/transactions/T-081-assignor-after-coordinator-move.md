# T-81: after a coordinator's move, a supported assignor is refused

- **Found by:** an independent test of clients.
- **Symptom:** in a group with `range` and `cooperative-sticky`, a consumer with only the second ended with INCONSISTENT_GROUP_PROTOCOL, as on stock.
- **Cause:** the log has only the selected protocol, and a new coordinator took it for each member's whole list.
- **Fix:** if only restored members lack a joining member's protocols, the group rebalances and the join gets COORDINATOR_LOAD_IN_PROGRESS. Its retry is checked against the full lists.
- **Test:** `ClassicGroupTest.learnsTheProtocolsOfRestoredMembersBeforeItRefusesAJoin`, and the original case on real processes.
- **Cost:** an incompatible consumer causes one rebalance after a move.
- **Regression:** in an independent test of groups, that rebalance waited for an absent static member, so a refused consumer stopped the group for up to that member's session.
  The fix is now limited to groups without static members (`ClassicGroupTest.startsNoRebalanceForAnIncompatibleJoinIfAMemberIsStatic`).
- **Open:** a group with a static member refuses as stock does. Expected to fail: `ClassicGroupTest.refusesNoProtocolThatARestoredStaticMemberSupports`.
  Untried: starting the rebalance only after a recent heartbeat of every static member.
- **Of the same kind:** none. Classic members of a KIP-848 group are stored with all protocols.
