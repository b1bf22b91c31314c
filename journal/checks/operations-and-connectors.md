# Independent test of operations, older clients and connectors

An independent test followed docs/operations on build 60b27d, as separate processes on a shared machine. It reviewed no particular change or changed test.
No run lost an `acks=all` record. It has one find, of low severity.

## Find: a second swap revives outdated groups

It is [T-1100](../bugs/transactions/T-1100-second-swap-revives-groups.md).

Swap from 3.9.1, enable `group.version`, use two KIP-848 groups, disable the feature and roll back. Use both ids with classic consumers, delete one of the groups, and swap again.
`checkpoint` and `preflight` exit with 0. The running classic member is dropped and joins again, and the deleted group is listed again. The offsets stay.
That happened in 2 of 2 runs, and not in a control whose KIP-848 groups had other ids.

- **Promise:** members keep their partitions when the coordinator moves, and an acknowledged deletion holds.
- **Cause, by reading:** 3.9 skips the records of consumer, share and streams groups, and 4.0 those of streams groups, so neither writes their tombstones.
  At a load, `ConsumerGroups` replaces a classic group with a consumer group of that id, whatever the order of their records.
- **Other types:** random operations showed the same for streams groups across 3.9.1, and a deleted one returned after 4.0.2. A share group stays hidden until the classic group is deleted and the coordinator loads again.

## Runs without a find

| Run | Size | Result |
|---|---|---|
| Rolling upgrade from 0.4.0 with faults after each node, under transactions, compaction, share and streams groups and balancer commands | 7 nodes, 15 faults, 27,532 records | Pass |
| The same without balancer commands, on combined nodes with a dynamic quorum, relays, restored disks and delayed requests | 3 nodes, 15 faults, 13,305 records | Pass; only the `acks=1` producer without idempotence had duplicates or reordered records |
| Brokers of both releases stop one by one beside an `acks=1` producer, and return in any order | 8 outages, 16,195 records | The same |
| "Lost majority" under load, while all brokers but one keep running | 6 recoveries, 20,157 records | Pass |
| Restore of an old backup under load, with and without reassignments | 6 restores, 39,571 records | Only the rules about metadata after the backup failed, as documented |
| Strays are served again after a restore, also after writes and deletions in the empty log | 11 partitions | All records returned |
| Swap and rollback of combined nodes with SASL_SSL, SCRAM between brokers, tokens, ACLs and a rotated key store, on 4.4.0 and 3.9.1 | 12 steps, 4 after SIGKILL | Each login and permission was right on each broker |
| SIGKILL before a file's removal or rename in a first start, then a start of either kind; 4.4.0 stopped cleanly and 3.9.1 killed | 37 points | Equal records, offsets and retries |
| Exactly-once Connect and Streams of 3.3.2, and of 3.7.2 with `exactly_once`, beside short-lived clients | 17 faults, 59,870 records | Exact, and no exception reached an application |
| The same with 4.4.0 and `group.protocol=streams`, through an upgrade and two restores | 40,830 records | Exact |
| Random operations of all four group protocols on 80 shared ids, with and without compaction, compared at each swap or restart | 20 steps with 4.4.0, 4.0.2, 3.9.1 and 0.4.0 | Equal, except for the find and the first two leads |
| Listings of kafkajs, kafka-python and librdkafka's `list_consumer_groups` through an upgrade and restarts | 3,764 calls | None omitted a group. Most of kafkajs and librdkafka had duplicates. On 4.4.0, each client had omissions |

## Leads

| Lead | Outcome |
|---|---|
| After a rollback to 4.0.2, OffsetFetch returned nothing for 2 groups that had changed to the streams protocol after their last commit | Reproduced. A member that joined continued at the right offset. It is an open part of T-1100 |
| Once, stock 4.4.0 admitted a share group under the id of a consumer group. After the swap, Towline served the consumer group, and the share group after its deletion and a restart | Stock's part was not reproduced. Towline now serves the group with the latest record, and revives no other |
| librdkafka's deprecated `list_groups` succeeded without a stopping broker's groups in 6 of about 5,100 calls, and did so on stock too | A known issue of that client. In both traced calls a broker had answered without groups, probably with a retriable error that the client drops |
| By reading, the find can expire offsets early, and a later rollback to 4.4.0 may fail to load two types under one id | Both were reproduced, the first in a unit test. See T-1100 |
| By reading, `checkpoint` does not warn of a topic key that the older release lacks | With `max.decompressed.message.bytes`, 4.0.2 started and served the topic. It refused another config change, naming that key, until the key was deleted. The swap guide now says so |

Not run: power losses during a conversion, recovery of a dynamic quorum or of combined nodes, OAuth and Kerberos in a swap, and MirrorMaker 2 of 3.x.
