# M-1372: `towline checkpoint` can compare the file with an outdated retention

- **Status:** Open.
- **Found by:** [an independent test of the rollback check](../../checks/rollback-check-fixes.md), in the runs without a quorum. 0.4.0 has it.
- **Symptom:** The retention is raised after a broker's stop, and the command approves its file. If stock then rejects a dynamic value, it deletes records by that file.
- **Cause:** The command checks the broker's own copy of the metadata if it cannot read the quorum, and warns.
  It sees neither a later change, nor a snapshot that stock fetches from the leader. The last is from reading, and was not reproduced.
- **Attempts:** None was built. A refusal without a quorum would prevent the rollback of a stopped cluster, and would not cover a later change.
- **Test:** `KnownRollbackConfigBugsTest#refusesARetentionThatOnlyAStoppedQuorumHas`, which is expected to fail.
- **Variants without a test,** from [a further test](../../checks/retention-check-and-offset-rewrite-fixes.md): the command does not read the quorum on a combined node that is no voter beside a sole voter, or whose only bootstrap address is its own.
  With one bootstrap address it also skips the later feature levels, without a warning.
- **Left to try:** read the quorum through the stored controller endpoints, under one condition for both checks.
