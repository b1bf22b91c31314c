# Promise check of release 0.4.0

A tester who wrote none of the product listed the promises, recorded what clients sent and received on real processes during faults, and checked those histories.
[promise-check.md](promise-check.md) has the check of an earlier release.

**On 794c41ff, whose last product commit is 51317ace, no run lost an acknowledged record or change. One promise was broken:** in a cluster of only Towline nodes,
two listings of groups lacked the entries of one coordinator. That no child of a failed relay is suspected was shown only with a timeout that overload had lengthened.

## Finds

Each of these three was repeated, and does not occur without its trigger. An all-stock cluster has all three.

| Find | Steps | State |
|---|---|---|
| **Committed metadata is lost if a superseding copy ran stock** ([Q-12](../bugs/quorum/Q-012-original-volume-restarts.md)) | Of three Towline voters, run stock on a copy of voter 1's directory. Commit on 1 and 2 while 3 is down. Stop both, and start Towline on the original, and 3. The copy raised no generation, so they elect a leader | Fixed in d2c5dedc, unless the lagging voter was down for the copy's whole run |
| **A stock leader loses a committed record of librdkafka** ([T-39](../bugs/transactions/T-039-sequence-of-aborted-batch.md)) | Pause a follower, and abort while a stored batch waits for its retry. The next transaction reuses that sequence, gets the aborted offset, and commits without its record | A bug of stock. A Towline leader gives a fatal error and loses nothing, and the known issues now name both |
| **A deposed leader serves deleted records** ([R-202](../bugs/replication/R-202-deposed-leader-serves-deleted-records.md)) | Cut the leader off, delete records on its successor, and fetch from the former. It serves them until it learns of its successor, also on a new connection | Open, and now a known issue |

### A listing lacks one coordinator's groups

This occurred in one run, in the last minutes of the check. It was not repeated, its cause is not established, and stock was not compared.

Two Java admin clients with different ids each got a successful listing without any group of one partition of `__consumer_offsets`. The listings took 2 and 6.5 s, and those before and after were complete.
A partition of the network and overload had left that partition's coordinator fenced. It was unfenced 2.2 s before its successor gave the leadership up again, and both listings ended within 0.5 s of that move. No documented limit applies.

The code suggests a race with the [claim](../decisions/coordinators/listing-claims.md) that a former coordinator sends to a returned one: if the claimant's query finds no claim, and the client's own request then does, both brokers can omit the partition. That is a guess.
A directed case did not reproduce it: 747 listings of new clients were complete during 95 moves between a restarted broker and another. It had no lagging broker.

The librdkafka thread that did not end in [earlier runs](relays-0.4.0.md#runs-without-a-find) hung in these too. Its stack was in `send_offsets_to_transaction`, which is [T-46](../bugs/transactions/T-046-librdkafka-offsets-hang.md).

## Promises and their rules

The sources are the requirements and [the guarantees](../../docs/reference/guarantees.md), unless a row links to another page. Rule names are the checker's, without their prefixes.

| Promise | Rules or case |
|---|---|
| An acknowledged change survives, and is never reordered | `acknowledged-change-survives`, `change-is-not-reordered`, `final-views-agree`; all metadata logs are compared on disk |
| One leader in each epoch; a deposed one commits nothing | `one-leader-per-epoch`, `deposed-leader-describes-no-quorum`; the deposed source below |
| Brokers see a committed prefix without gaps | `view-has-no-gap`, `view-is-committed`, `view-only-grows`, `views-share-one-order` |
| No wrong answer about metadata; at most once | `change-result-is-correct`, `validation-is-linearizable`, `only-retriable-errors`, `change-runs-once`, `config-change-is-atomic`, `broker-has-its-change` |
| An `acks=all` record survives | `acknowledged-record-survives`, `committed-is-read`, `committed-is-stored`, `generation-keeps-acknowledged` |
| Once and in order | `offset-has-one-record`, `record-has-one-offset`, `producer-order`, `consumer-order`, `retry-returns-original-offset`, `producer-id-is-unique` |
| No outdated answer about a partition | `one-partition-leader-per-epoch`, `end-offset-covers-acknowledged`, `end-offset-never-decreases`, `fetch-end-covers-acknowledged`, `fetched-end-covers-acknowledged`, `timestamp-lookup-skips-no-record` |
| A follower serves only committed records, and resets no position | `consumed-record-is-committed`, `valid-position-is-accepted`, with reads from every replica |
| Compaction and retention remove only what they may | `compaction-keeps-latest`, `deleted-key-stays-deleted`, `only-deleted-or-expired-is-removed`, `deleted-records-stay-deleted` |
| Committed offsets are durable and current; listings are complete | `committed-offset-is-latest`, `delayed-commit-never-lowers`, `group-resumes-at-commit`, `recreated-topic-has-no-offset`, `listing-has-every-group`, `listing-has-every-transaction` |
| Transactions are atomic and fenced, and end | `only-committed-is-read`, `offsets-are-atomic`, `copy-is-exactly-once`, `replaced-producer-commits-nothing`, `answered-abort-holds`, `every-transaction-ends` |
| A share group skips no record, repeats no confirmed one, and has one holder | `no-record-is-skipped`, `confirmed-record-is-not-delivered`, `one-holder-confirms`, also with requests to deposed leaders |
| A streams task is active on one member | `task-has-one-member` |
| Reassignments end on their target | `reassignment-ends-on-target`, `replica-count-is-kept` |
| A node with an old or empty disk catches up first | All rules, under wipes, restored volumes and erased witnesses; the superseded directories below |
| Everything returns once faults end | `recovery`; every replica is in sync after each fault; no node exits by itself |
| [A failed source](../../docs/design/relay-tree.md) gives no gap or uncommitted record, and gets no child suspected | The `view` rules; the relay run |
| [The balancer](../../docs/operations/balancing.md) keeps records, replica counts and racks, and a drain ends | All rules during its commands; the placement after a last drain |
| [A handover](../../docs/operations/balancing.md#what-never-moves) keeps `acks=1` records | `acknowledged-record-survives` |
| [Tiered topics](../../docs/operations/tiered-storage.md) keep these guarantees | The record and transaction rules, on three topics with 2 s of local retention |
| [An upgrade and a rollback](../../docs/operations/swap.md) lose nothing | All rules |

## Method

The script `check-all` extends the history check of the project's black-box reproductions, which shares no code with the product or its tests. [The patch](promise-check-0.4.0.patch) has the additions.
The clients are Java 4.4.0, librdkafka 2.14, and single requests without retries to every broker. Proxies between the nodes block links, and delay or repeat single requests.
On five cores, up to three clusters run at a time and saturate them, and the whole script takes over 20 minutes. The relay run has its own cores, because overload lengthens the suspicion timeout.

| Run | Nodes | Faults and changes |
|---|---|---|
| `relays` | 5 voters, 5 brokers, the tree, mutual TLS; the brokers have ACLs and are no super users | A relay, a follower or the leader is killed, stopped, paused or cut off. A leader and a source are left in a minority, where both store a topic's creation |
| `towline` | 3 voters, 4 brokers, automatic balancing, share and streams groups, tiered topics | Kills, pauses, partitions, lost disks, kills of all nodes; reassignments and cancellations |
| `racks` | 3 racks of one voter and 2 brokers, the tree, TLS | A whole rack fails; reassignments; a topic is re-created under a producer |
| `balancer` | The same racks with a dynamic quorum, share and streams groups, tiered topics | A whole rack fails during drains and rebalances |
| `handover` | 5 brokers whose links have a delay of 15 ms; `acks=1` | Drains and rebalances only |
| `wide` | 3 brokers that each lead 130 consumed partitions, and so [confirm them by the read index](../bugs/replication/R-201-confirmations-saturate-controller.md) | A broker is paused, cut off from the voters or from all nodes, left alone with the quorum's leader, or gets no metadata while its leaderships move |
| `crashes` | 3 brokers, 60 partitions | All brokers fail, together or one after another, and start in another order without witnesses or with one lost disk |
| `mixed` | One of 3 voters and 2 of 5 brokers are stock 4.4.0; the tree | Kills, pauses, partitions, lost disks, swaps in both directions |
| `stock` | 3 Towline voters, 4 stock brokers | Kills, pauses, partitions, lost disks of voters |
| `upgrade` | 3 voters, 4 brokers | A rolling upgrade from 0.3.0, three faults, and a rolling rollback to stock in which every second node crashes |

### The checks can fail

- Each of the checker's planted violations is detected in a recorded history: those of 43 rules on data, 14 for the rules on metadata and plain records, and 5 for share and streams groups.
- The search for an uncommitted topic finds it in the deposed follower's log. The search for suspicions finds those of the failed relay itself.
- The superseded-directory check reports the documented losses in the last rows of its table.
- With preferred elections in place of the balancer, the load of `handover` lost 9 of 25,083 `acks=1` records.

### What is only counted

A lost record or change, an aborted record that is read, and two records at one offset always fail. These do not:

| Observation | Condition |
|---|---|
| An outdated answer, a sequence error, or a change or retry that takes effect twice | A stock broker gave that answer or got that request |
| An error or a second offset for a retry | A stock leader appended the batch to a topic with deletion or compaction ([M-33](../bugs/migration/M-033-retry-after-copy-from-stock.md)) |
| An incomplete listing | Any broker is stock. The client does not report which one left the entry out |
| A listing with duplicates | Always, since coordinators move every few seconds and the guarantee allows 60 s |
| A broker lacks the change that it confirmed | The request took over 5 s, which is [the limit](../../docs/reference/limits.md#broker) |
| A replica serves deleted records | It did not perform the deletion, and its high watermark is outdated: the third find |
| Duplicates, reordering, and an end offset below an acknowledged record | Only in `handover`, whose producer has `acks=1` and no idempotence |

The second, fifth and sixth rows were added after a first run had failed on them, and each failure was traced to its cause first.
Beside stock nodes, the load leaves out the triggers of three bugs that need no Towline node: it keeps tombstones for 10 minutes ([M-9](../bugs/migration/M-009-stock-follower-misses-tombstone.md)), gives no reassignment a second target ([M-15](../bugs/migration/M-015-inherited-reassignment.md)),
and replaces a librdkafka producer after an unanswered batch (T-39). The last two had each failed a rollback run, after the controllers or the brokers concerned were stock.

## A voter on a superseded directory

Voter 1 stops, and runs on a copy of its directory. A change commits on it and the fewest other voters. These stop, and the original starts beside the voters that lack the change.
After 9 s the others start, and every log must have the change.

| Variation | Result |
|---|---|
| 3 or 5 voters, static or dynamic; the original had led, had crashed, or restarts twice | Kept. It learns the later generation, recovers, and no leader is elected without a holder |
| The lagging voter was paused, has rebooted, or runs 0.3.0; one of five was down before the copy started | Kept |
| The lagging voter of three was down before the copy started | The copy keeps recovering, and nothing is acknowledged |
| The copy is a formatted disk, shares the original's witness, or runs 0.3.0; the node alternates between both directories | Kept |
| A broker does the same with a record, and its copy runs Towline or stock | Kept. The partition has no leader until the holder returns |
| **The copy runs stock**, in a static or dynamic quorum | **Lost** before d2c5dedc: the first find. Kept since, also with five voters, and if the lagging voter starts only after the copy |
| The copy runs stock, and the lagging voter is down for all of that time | Lost, as the known issues now say |
| The lagging voter is stock; the witness is copied too; `quorum trust` runs on the copy; all voters are stock | Lost, as [the limits](../../docs/design/quorum.md#limits) and that command's help say |

## Result on 794c41ff

Five clusters ran at a time on 16 cores of an overloaded machine. Tiered topics needed `unstable.api.versions.enable=true`. Records are those of the idempotent Java producers, and changes are acknowledged creations and config changes.

| Run | Faults | Records | Changes | Committed transactions | Result |
|---|---|---|---|---|---|
| `relays` | 14; 15 | 18,785; 21,459 | 1,102; 1,953 | | Every rule holds, and no broker had an uncommitted topic. See below for suspicions |
| `towline` | 7 | 17,703 | 749 | 150 | Pass, with 5,627 records of a share group and 235 assignments of streams tasks |
| `racks` | 6 | 13,921 | 523 | 73 | Pass |
| `balancer` | 6, and 26 commands | 23,691 | 1,077 | 730 | **Fails `listing-has-every-group` in 2 of 76 listings.** The other rules hold |
| `handover` | 10 commands | 35,443 | 987 | | Pass |
| `wide`; with TLS and without `Describe` | 6; 4 | 47,433; 31,089 | 1,165; 748 | | Pass |
| `crashes` | 6 | 52,026 | 543 | | Pass |
| `mixed` | 8 | 18,669 | 1,032 | 350 | Pass |
| `stock` | 6 | 11,485 | 439 | 90 | Pass |
| `upgrade` | 3, and 14 replacements | 35,685 | 1,903 | 567 | Pass |
| [A deposed leader without `Describe`](last-fixes-0.4.0.md) | 1 | | | | Pass. At 1f051b35 this case showed its wrong end offset, which `wide` missed even without `Describe` |
| Six superseded directories | | | | | As in the table above |

- No child was suspected or fenced, except when the brokers were left in the minority too. A silent relay was itself suspected after 1.4 to 1.8 s in the second run, within faults of 3.5 s, and in the first run once not at all.
  The script requires 1.2 s once, so it reports both as inconclusive. At 1c521ed5 and 1f09ab7c it was conclusive, and passed.
- The first start of `balancer` recorded nothing: the load's creation of its topics timed out while five clusters started.
- The broker on a superseded directory first failed, because one Fetch during a leader's move returned only the first of two records. All three replicas had both, and a high watermark is only a lower bound.
  The case now reads up to the listed end offset, and passed three times.

## Earlier runs

| Commit | Runs | Result |
|---|---|---|
| 06c3cfa2 | Trials of most runs, and 19 superseded directories | The first find. With stock nodes, failures that led to the conditions above |
| 1c521ed5 | All but `wide` and `crashes` | The second and third find. `balancer` and `mixed` failed on documented limits. After all three racks were killed, the saturated cluster took 100 s to recover |
| 1f09ab7c | The same, with another seed | All histories pass |
| fa985d44 | `wide` and `crashes`, three times each | Pass |
| 1f051b35 | `towline`, `racks`, and all 23 superseded directories | Pass, with the losses that the table above names |

## Not covered

- No unsynced write was dropped, and no disk was slow or full: a reboot only erased the witnesses. No clock was wrong.
- The three failures at scale, and every bound on a duration. The tree had at most six brokers, so no rack had relays of its own.
- Stock 4.0 and 3.9, combined nodes, SASL, S3, `transaction.version` 1, voter changes, `quorum recover` and stray directories.
- Share groups, streams groups and tiered topics beside stock brokers, and a real Streams application.
- Each run has only a few faults of each kind, and not every kind.
