# U-700: the status page shows outdated, partial and differing figures

- **Found by:** an independent test of the page in Chromium, on `towline up --brokers 4`.
- **Symptom:** five faults.
  - With 1 MB/s to one topic and 0.3 to another, the leader showed 0.3 MB/s after 50 s. It still ranked the first topic highest 128 s after that had stopped.
  - With a stalled move or a broken rack rule, followers and brokers say "cluster healthy" while the leader warns.
  - Share groups' lag and a stopped broker's figures are missing without a note.
  - After a broker's kill, the unhealthy partitions are ten rows without a total, nine of them of `__consumer_offsets`.
  - A refresh loses one click in eight, the focus and the selection.
- **Cause:** in that order: the page shows the balancer's mean over 120 s (`LoadSampler.Rate`); only the active controller has a `ClusterLoad`; `ActivityCollector` merges what it could read; `PartitionHealth` does not prefer users' topics; and `status.html` rebuilds every element.
- **Fix:** in that order: the busiest topics use the growth between the last two samples, which also covers stock brokers; every node reads the leader's `LeaderFindings`, and says so if it has none;
  the page and `towline status` say how many brokers answered, and that share groups are missing; internal topics sort last, below a total; and a refresh changes only the nodes that differ.
- **Cost:** 4 bytes for each replica on the active controller. Any node's open page now makes the leader measure the brokers. The status key `towline.status.leader.findings` is new.
- **Test:** `StatusPageTest` in Chromium, `BalanceCommandTest.ranksAStoppedPartitionBelowAnActiveOne` and `HealthTrackerTest.listsAUserTopicAmongEquallyUnhealthyInternalPartitions`.
