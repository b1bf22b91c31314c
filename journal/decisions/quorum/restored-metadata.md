# Metadata that is older than the brokers' logs

## Problem

W14: after `towline quorum recover` from a backup, a topic refused writes for good, because its leader epoch was below the
one in its log. `RestoredMetadataTest` then showed more at 51e5617: on Towline, stock 4.4.0 and stock 3.9.1 brokers, one or two of three
acknowledged records were missing.

| What goes back | Effect | Remedy |
|---|---|---|
| Leader epoch | Towline refuses appends. Stock rewrites its epoch cache. Clients ignore the metadata as outdated | Raised |
| Partition epoch | A running stock broker skips the change | Raised |
| Next producer id | A new producer's first batches are acknowledged as duplicates, and dropped | Raised |
| Leader, ISR, ELR | A replica that has since fallen behind leads, and the others truncate | Cleared, for a [log comparison](../controller/log-comparison.md) |
| Broker epoch | None: a broker with a lost epoch has applied lost records, so it restarts and registers again | Unchanged. A new one would lock out the brokers that still run |
| Assignment | The current replicas are strays | Kept on disk, not adopted |

## Options

1. Raise the epoch when a leader notices. It has no request for that, and stock does not notice.
2. Ask the brokers for their highest values. An absent broker may have a higher one, and no request reports unused producer id blocks.
3. Add a constant. A second recovery from the same backup repeats the first one's values.
4. **Derive them from the clock**: epochs become the seconds since 2026, or 1,000 more than before if that is higher, and producer ids a million
   times that. This assumes less than one change a second for each partition on average, and works until 2060.

The command writes these records itself, as PartitionRecords that replace the existing ones, so no controller serves the old values.

Partitions with one replica keep their leader. The others get [no automatic unclean election](../../bugs/quorum/Q-034-restore-with-unclean-elections.md).

## What failed

The data batches first came directly before the forced record. Start-up refused the directory, because an epoch that begins
without a LeaderChange record counts as damage. A LeaderChange without voters now opens the epoch.

Skipping the reset when the compared directories are a majority was rejected: they can all be backups. An option for the operator to say so was [removed](../../bugs/other/U-003-recovery-reuses-counters.md).

## What `quorum recover` writes

The command appends its records in an epoch that derives from the clock and is at least 1,000 above any that it saw, so that every other copy yields to this
log, and marks the directory as current. It also raises leader epochs, partition epochs and the next producer id above those
that the lost records can have used. The new values derive from the system clock, which must be set.
