# Leads about storage

Suspicions from the reports of independent tests and from a design review, which no script showed at first.

| Lead | Source | Verdict | Evidence |
|---|---|---|---|
| A move reports its directory without the guard for an empty replica | Storage tests | Fixed | [D-1](../bugs/storage/D-001-removed-log-directory.md): the guard is in `DirectoryReports`, which moves use too |
| Adding a directory at the front of `log.dirs` loses the metadata | Storage and operations tests | Fixed | [D-2](../bugs/storage/D-002-moved-metadata-directory.md) |
| A move misses an expired transaction marker | Storage tests | Fixed | [D-7](../bugs/storage/D-007-move-revives-records.md): the source is not compacted |
| An adopted stray is unreadable at its start | Storage tests | Fixed | [D-22](../bugs/storage/D-022-adopted-log-unreadable.md) |
| A conversion accepts a log without segments, or without its last | Operations tests | Fixed | [D-3](../bugs/storage/D-003-conversion-of-incomplete-logs.md) |
| A conversion fills any gap, also without compaction | Operations tests | Fixed | D-3, at the cost of [D-28](../bugs/storage/D-028-false-gap.md) |
| A conversion's fillers get the previous epoch | Tests of earlier leads | Fixed | [D-8](../bugs/storage/D-008-conversion-forgets-epochs.md): they take stock's epochs |
| A failed `stat` hides the start state or the gap marker | Tests of others' bug reports | Fixed | [D-6](../bugs/storage/D-006-failed-stat.md): `Disk.exists` throws |
| A copy trusts a stock leader to keep its tombstones | Tests of mixed clusters | Fixed, with an open hang | [M-8](../bugs/migration/M-008-slow-copy-from-stock.md) |
| A copy that begins during a pass of stock's cleaner has less than `delete.retention.ms` | M-8 | Reproduced in the simulator; open | No response shows when a pass began. The copy must last to within one pass of that limit |
| Other paths delete committed records without a copy | A review of every removal | Reproduced and fixed: six | [D-5](../bugs/storage/D-005-truncation-erases-records.md), [D-33](../bugs/storage/D-033-missing-first-segment-spreads.md). A quorum member refuses such a truncation, and keeps damaged segments |
| A truncation erases committed records | Design review, 2 | Fixed | [D-5](../bugs/storage/D-005-truncation-erases-records.md), now also for a compacted copy |
| A running broker deletes a reassigned replica unconditionally | Design review, 2 | Fixed | D-5: both paths use `removeReassignedLog` |
| Canceling a switched move deletes the source before the target is durable | Design review, 3 | Fixed | [D-10](../bugs/storage/D-010-move-to-full-directory.md): `cancel` keeps it, and `close` syncs the target first |
| A missing segment breaks atomicity | The manual's limits (W7) | Fixed where any file has the outcome | [D-14](../bugs/storage/D-014-missing-marker-segment.md), [D-29](../bugs/storage/D-029-gap-aborts-committed-transaction.md) |
| A log that lacks an epoch's start keeps uncommitted records on a follower | The manual's limits (W9), D-8 | Reproduced and fixed | [M-31](../bugs/migration/M-031-copy-lacks-epoch-start.md) |
| Mixed brokers store retries twice | The manual's limits (W9), a fault run | Reproduced; open | [M-30](../bugs/migration/M-030-new-copy-refuses-retry.md). Stock's own refusals are in [broker-swap.md](../decisions/storage/broker-swap.md#duplicates-in-mixed-clusters) |
| An isolated replica compacts under outdated settings | D-25 | Reproduced and fixed | [D-25](../bugs/storage/D-025-outdated-retention.md) |
| A stray of an earlier release inherits the start offset | D-13 | Reproduced and fixed | [D-13](../bugs/storage/D-013-stray-inherits-checkpoint.md) |
| A sole replica starts empty if the target of an unreported move is offline | Tests of histories | Reproduced and fixed | [D-30](../bugs/storage/D-030-unreported-move-offline-target.md) |
| A stock follower misses an abort marker | Tests of histories | Fixed under a Towline leader | [M-9](../bugs/migration/M-009-stock-follower-misses-tombstone.md) |
| Older segments overflow stock's index at a rollback | D-24 | Reproduced; open | Stock exits and nothing is lost. It needs a lowered `segment.index.bytes` or `index.interval.bytes`; raise them first |
| Nothing tests that the earlier `towline-registration` is deleted | A review of the tests | Tested | `InterruptedRegistrationTest` |
| No random seed has compaction or several directories | A review of the simulator (C-8) | Added | The `compaction` scenario finds D-7 when its fix is removed. It does not find R-11, and cannot stop a process within start-up, as D-4 needs |
| Expiry overwrites a described position | Storage tests | Reproduced and fixed | [D-63](../bugs/storage/D-063-expiry-overwrites-described-position.md) |
| A described epoch never expires | Storage tests | True, but no wrong answer | It refuses only an epoch that its producer has left, which an entry refuses too. The described epoch's next batch is accepted after an expiry, and removes it (`ProducerStateTest.refusesAnEpochBelowADescribedOne`). At most 50,000 are kept |
