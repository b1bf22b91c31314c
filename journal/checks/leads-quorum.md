# Leads about the quorum

| Lead | Source | Verdict | Evidence |
|---|---|---|---|
| A broker with a static voter's id counts | Test of the quorum | Fixed | [Q-3](../bugs/quorum/Q-003-broker-counts-as-voter.md) |
| `add-controller` names a broker | The same | Refuted | A Towline broker becomes anonymous. Stock syncs before each Fetch once the voter set has its key |
| ApiVersions shows an uncommitted `kraft.version` | The same | Fixed | [Q-2](../bugs/quorum/Q-002-uncommitted-kraft-version.md) |
| `quorum transfer` sends no cluster id | The same | Fixed, from reading | [Q-32](../bugs/quorum/Q-032-transfer-to-other-cluster.md) |
| Other users of one lane close each other's connection | The same | Fixed | [Q-8](../bugs/quorum/Q-008-discovery-closes-fetch.md) |
| Every client tries only the first address | The same | Fixed | [Q-23](../bugs/quorum/Q-023-first-address-only.md) |
| The authorizer and the registration wait after a snapshot | The same | Fixed | [Q-24](../bugs/quorum/Q-024-snapshot-at-log-end.md) |
| No election with syncs of 500 ms | The same | Reproduced, fixed | [Q-29](../bugs/quorum/Q-029-slow-disks-prevent-election.md) |
| A voter's download pins no snapshot | The same | Reproduced, fixed | [Q-30](../bugs/quorum/Q-030-voter-download-unpinned.md) |
| A leader id without an address on a second listener | The same | Reproduced, fixed | [Q-31](../bugs/quorum/Q-031-leader-hint-without-address.md) |
| A backup from before the swap discards the witness; an old witness cuts the log | The same | Fixed | [Q-1](../bugs/quorum/Q-001-old-witness.md) |
| `towline.witness.dir` is changed and changed back | Test of leads | Fixed | Q-1: the binding id differs, so that witness is only a lower bound |
| A witness in memory hides a newer one of 0.1.0 | The same | Refuted | Neither is trusted then, so the voter recovers, as after a reboot |
| A backup from before an earlier `recover` | Tests of leads and operations | Fixed, but for a wrong clock | [Q-11](../bugs/quorum/Q-011-second-restore.md), [U-3](../bugs/other/U-003-recovery-reuses-counters.md) |
| A short deadline ends a connection's setup in other senders | Test of suspected limits | Fixed | [Q-16](../bugs/quorum/Q-016-slow-connection-setup.md): they share `NettySender` |
| An absent 3.9 candidate; a damaged last epoch | The same; docs/design/quorum.md | Reproduced, fixed | [U-4](../bugs/other/U-004-unbounded-epochs.md) |
| FetchSnapshot and Envelope are denied before the ACLs load | Test of mixed clusters | Fixed | [M-2](../bugs/migration/M-002-denial-before-acls-load.md) |
| A wildcard listener's name enters the registration and the voter set | The same | Fixed | [M-3](../bugs/migration/M-003-wildcard-controller-listener.md): both use the advertised listeners |
| `LeaderCatchUp` accepts another cluster's description | Design review | Fixed | [Q-18](../bugs/quorum/Q-018-other-cluster.md): it reads only through `QuorumDescription`, whose probe has the cluster id |
| Formatting the absent voter, or `quorum trust`, ends the wait on a restored disk | Design review; W4 | No fix | The disks equal those after a power loss. [Q-13](../bugs/quorum/Q-013-two-of-three-lose-data.md) has the argument |
| A superseded directory starts again | docs/design/quorum.md; W3 | Fixed among Towline voters | [Q-12](../bugs/quorum/Q-012-original-volume-restarts.md) |
| The witness is restored with the data | The same | No fix | The node equals one that was stopped or paused, and its peers may have been cut off from the lost commit |
| Half of the voters lose data; every earlier voter is restored; a stock leader's addition | The same | No fix | Q-13, [Q-6](../bugs/quorum/Q-006-restored-before-voter-change.md) |
| A stock voter loses data | The same | No fix | It decides its own vote, and its messages equal those of a lagging voter |
| Every voter is reformatted | The same | No fix | The voters equal those of a new cluster. Brokers do not follow them into the earlier epoch |
| A sole voter is restored, loses its last batch, or is a cut-off copy | The same | No fix | Its disk equals one after a power loss. [Q-4](../bugs/quorum/Q-004-restored-standalone-voter.md) |
| `quorum recover` discards changes | W4 | No fix | No remaining disk has them. `--compare` shows those that a broker has |
| One of three reboots while another is down; a new quorum needs all three | W11 | No fix | The running voters equal a lagging one beside a restored or a replaced one, which must wait (`RebootTest.restoredVolumeLosesNoCommit`) |
| A voter change needs an operator after a power loss | W11 | Fixed | [Q-19](../bugs/quorum/Q-019-power-loss-during-voter-change.md), and the regression in Q-4 |
| A dynamic quorum waits while a stock voter has the longest log | docs/design/quorum.md | No safe fix | Stock does not report its voters, so that log equals one whose unsurveyed voters hold a commit |
| A majority loses its witnesses before the first commit | The same | No fix | It equals a reformatted majority |
| "Nul character" in a witness path | C-2 | Not reproduced; no cause in this code | The name is Base64 text and a constant, and no simulator code writes through `Unsafe` ([C-2](../bugs/testing/C-002-nul-character.md)) |
| `safe-to-stop` behind a proxy that terminates TLS | Check of the elections' fixes | Reproduced, fixed | [R-40](../bugs/replication/R-040-safe-to-stop-during-restart.md) |
| A live leader was replaced once at 1.2 million partitions | U-13; [jvm-options.md](../decisions/platform/jvm-options.md) | Not reproduced; loses nothing | A majority must hear nothing for 500 ms, and the result is an ordinary election. What silenced that leader is unknown |
| Cold brokers left ISRs for up to 49 s | U-13; [broker-swap.md](../decisions/storage/broker-swap.md) | Explained from reading | Leaders removed them as slow followers on a shared core, and the exclusion doubles at each repetition ([slow-brokers.md](../../docs/operations/slow-brokers.md)) |
| No commit in 40 s after a planned handover with syncs of 800 ms | Check of the repairs | Reproduced, fixed | [Q-42](../bugs/quorum/Q-042-slow-disks-after-handover.md) |
