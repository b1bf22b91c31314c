# Q-29: slow disks prevent every election

- **Found by:** a check of the leads from an independent test of the quorum.
- **Symptom:** With syncs of 500 or 700 ms on all voters, the epoch rose and nobody was elected.
- **Cause:** The election timeout included the writes of the candidate's and the voter's `quorum-state`, of two syncs each.
- **Fix:** After a write of its vote that took over 250 ms, a node starts a new timeout, extended by that write's duration.
- **Test:** `ElectionTest.electsAlthoughEveryDiskIsSlow`.
- **Cost:** Such a node repeats a failed election later. A write that takes longer than `controller.quorum.request.timeout.ms` still needs a higher value.
- **Same kind:** An independent check found that with more than a bare majority, rivals deposed each new leader, because a voter deferred
  for only 250 ms. After a write of over 100 ms it now defers for six times that, at most 4 s, and grants no pre-vote for as long after
  its own vote. Without that bound, a failed election blocked all later ones
  (`ElectionTest.fiveVotersWithSlowDisksNeedFewElections`). A failover right after a slow write can start that much later.
- **Later:** With syncs of 800 ms, a handover could still stall: [Q-42](Q-042-slow-disks-after-handover.md).
