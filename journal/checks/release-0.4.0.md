# Stored formats and input checks of release 0.4.0

## What is stored that 0.3.0 (3a880973) did not store

The last column names the archive in [fixtures/releases](../../fixtures/releases/README.md) that has an example.

| Format | Commit | Archive |
|---|---|---|
| Producer state row -9, the missing batches | f33181ba | `formats/0.4.0-missing-batches.zip` |
| Producer state row -10, the checksums of deleted batches | ab513b35 | `0.4.0.zip` |
| Producer state row -11, the positions of evicted producers | ab513b35 | `formats/0.4.0-evicted-producers.zip` |
| Row -4, and so row -8, without trailing zeros | ff42c418 | `0.4.0.zip` |
| `towline-trusted-end` | c2c508c9. 75ae68a6 had added it, and 88a58944 removed it | `features/0.4.0.zip` |
| `towline-remote-prefix`, its write-ahead log entry, `__remote_log_metadata`, and the stores' object names | 7df4d863 | `features/0.4.0.zip` |
| The remote prefixes at the end of `towline-checkpoint` | b16e1993 | `features/0.4.0.zip` |
| Index checksums in a remote segment's custom metadata | 2494ad43 | `features/0.4.0.zip` |
| Share groups in `__consumer_offsets`, and `__share_group_state`, in stock's formats | a6201a32 | `features/0.4.0.zip` |
| Streams groups in `__consumer_offsets`, in stock's formats | e218d8b2 | `features/0.4.0.zip` |
| 2^30 added to the assignment epoch of a regained partition | 93766e01 | `formats/0.4.0-regained-partition.zip` |
| The balancer's keys `towline.balance.*`, `.drain.*`, `.factor.*`, `.absent.*`, `.manual.*` and `.move.*` | e8d03f14 | `features/0.4.0.zip` has the switch and a manual assignment |
| `towline.deleted.*`, the names that cannot be reused yet | 3cdc1b78 | `0.4.0.zip` |
| `towline.exited.*` | 546fd757 | `formats/0.4.0-broker-exit.zip` |
| The registered features `towline.peer.version` and `towline.relay` | b2953422, c2e28936 | Both |
| Repetitions of the first id in a leaderless partition's `lastKnownElr` | 5a053851 | `formats/0.4.0-blocked-epochs.zip` |

Three new files hold no state: `towline-ballast` (320dc990), the temporary `towline-compaction-keys` (2a61f538), and the operator's `towline-accept-gaps` (8093ae18).

## Properties files as people save them

`config/broker.properties` was rewritten in 25 ways, such as with other line ends, spacing, quotes and scripts. `towline format` read each one, and the values from `ConfigFile` were compared with the original's.

| Variants | Result |
|---|---|
| 9 | The same values |
| 7: a role in upper case, with a period, in full-width letters or in quotes; an empty or missing value; an empty file | Exit status 2, with the key and what it expects |
| 9 with text outside ASCII in a value, saved as UTF-8 | Read as ISO 8859-1, without a warning |

The last row is stock's behavior, and is documented. It stays, because both kinds of node must derive the same `log.dirs` from one file in a swap.
