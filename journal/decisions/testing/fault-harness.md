# Fault harness

## Problem

The simulator runs the state machines, but not the sockets, threads, file system or real clients. The promises needed a
check on real processes, written from the requirements and the docs instead of the code.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| Partitions without root | A preloaded `connect` sends each node's traffic to its own loopback address, where a proxy listens | Proxy addresses in the config would be bypassed, since leaders and brokers advertise their own. Network namespaces need root |
| Who sends topic operations | One wire client for each node, without retries | Stock's admin client retries and picks the node, so it never talks to a deposed leader for long, and no refusal could be checked |
| Forwarded changes | Run at most once through a Towline broker. Through a stock broker they may run a second time within the call, or later if the call took 400 ms or more | With unlimited late copies, nearly every history passes |
| Search cost | A new topic after every 40 answers | One topic accumulates unanswered operations, and the search is exponential in those |
| Records that cleanup may remove | Only superseded ones, those under a tombstone that can have expired, and those below a log start that their age justifies | Leaving compacted topics out of the loss check would hide the likeliest losses |
| A caught-up broker's metadata | The broker's own snapshot against stock's replay of the leader's whole log | Describe requests show only some fields, and a downloaded snapshot says nothing about the broker's memory |
| Leaders' logs | One observer for each controller | One observer that follows the leader reads each batch once, and so compares nothing |

## The checks can fail

- `ReportTest` has a bad history for each rule.
- With `min.insync.replicas=1` and unclean election, 96 faults violated five rules, among them 168,724 lost records and
  46 outdated committed offsets.
- With the exemption for stock voters removed, a mixed run had 3,766 uncommitted batches sent to observers.
- A compactor that drops tombstones at once violated three rules in one round, 3,026 times `acknowledged record survives`.
- A snapshot loader that skips one ACL fails `LaggingBrokerTest`, which names that record.

## Runs

| Where | Commit | Quorum | Faults | Acknowledged records | Result |
|---|---|---|---|---|---|
| One machine | 0adcb2e | Towline | 96 | 160,489 | Pass |
| One machine | 9150052 | Mixed | 120 | 269,079 | Pass |
| One machine | 4ef6b5d | Towline | 144 | 243,397 | Pass |
| Ten machines | 4ef6b5d | Towline, static | 213 | 587,805 | **212 records stored twice** |
| The same run | 4ef6b5d | Mixed | 213 | 568,788 | Pass |
| The same run | 4ef6b5d | Towline, dynamic | 213 | 589,856 | Pass |
| One machine | 577750a | Towline; mixed | 96; 72 | 157,233; 180,962 | Pass |
| Ten machines | 398fc5d | Towline, static | 213 | 695,710 | Pass |
| The same run | 398fc5d | Mixed | 213 | 650,340 | Pass |
| The same run | 398fc5d | Towline, dynamic | 213 | 691,529 | **3 records stored twice** |
| 28 machines | 9d14d6d | Static; mixed; dynamic | 213 | 681,042; 697,049; 687,079 | Pass |
| One machine | Before 387e15d | Dynamic, TLS, quorum changes | 48 | 167,006 | Pass |
| 28 machines | c21dfed | Static; mixed with transfers; dynamic with TLS and quorum changes | 214 | 796,819; 792,148; 814,189 | Pass, with gaps of up to 122 s |
| One machine | c21dfed | Mixed and dynamic, quorum changes | Aborted | | **A broker could not register, and exited** |
| The same seed | 36e8b3a | The same | 72 | 192,888 | Pass |
| 28 machines | 466019d | As at c21dfed | 214 | 817,829; 783,663; 824,123 | Pass |
| 28 machines | b210653 | Static; mixed | 139, stopped for the fix | 603,571; 593,001 | Pass |
| The same run | b210653 | Dynamic | Failed at the 43rd | | **A deposed leader refused a voter addition** |
| 28 machines, the same seeds | 8fa23bf | As at c21dfed | 214 | 811,066; 787,015; 813,240 | Pass |
| 30 machines | 17bf9bd | Static; mixed; dynamic with TLS and quorum changes | 56; 56; 56 | 381,355; 366,114; 364,645 | Pass |
| One overloaded machine | The harness of a2f2935, before that commit | The three of `RandomFaultTest` | Two runs aborted | | **A broker could not register, and exited** |
| The same seeds, each on an idle machine | e8ce571 with that harness | The same | 54 each | 117,978; 143,534; 116,884 | Pass |
| 30 machines | e8ce571 with that harness | As at 17bf9bd | 56; 56; 51 | 663,329; 641,234; 637,557 | Pass |
| 30 machines | a83dc35 | Static; dynamic | 56; 53 | 545,419; 484,967 | Pass |
| The same run | a83dc35 | Mixed | 55 | 354,237 | **12 partitions stayed offline** |
| 30 machines, that seed and a new one | cabde00 | As at 17bf9bd | 112; 112; 104 | 936,219; 870,916; 900,286 | Pass |

The ten virtual machines were five voters, four brokers and the recorder. The three clusters ran side by side, so each
fault hit all of them: 207 random ones, including power loss on one or two voters, on all voters and on all brokers, and
six wiped or restored disks. They shared a file system, so one broker's `syncfs` also saved the others' unsynced writes.
With 28 machines, each server has its own machine and file system, and each fault still hits all three clusters. From
c21dfed on, the load has tombstones and retention.

The faults at 8fa23bf were 102 power losses (40 on one or two voters, 12 on all voters, 32 on one or two brokers, 18 on all
brokers), 27 partitions, 25 slow disks, 22 leader kills, 16 slow links, 16 pauses and 6 lost disks. Every restart matched a
fault, and no Towline node logged an error. A script that shares no code with the harness checked the three histories
again: offsets, order, each compacted key's last value, leaders and metadata. It has no exemption for retention, and so
found 193 records of the dynamic cluster's expiring topic at two offsets. All were acknowledged at least 38 s after they
were sent, when retention had deleted the first copy. That is the documented limit; the harness exempted 6,871 such late
records in this run.

With 30 machines, each cluster also has its own recorder, and each server one core. From 17bf9bd on, a voter is also wiped
together with a power loss on the leader or on all voters, and all witnesses are deleted with a restart of all voters. Such
a compound fault counts once. A lost disk is skipped unless the role's other nodes were just seen healthy, so the clusters'
counts differ. They come from each machine's own record, except that partitions, slow links and slow disks count when applied.

| Sum of the three clusters | 17bf9bd | e8ce571 | a83dc35 | cabde00 |
|---|---|---|---|---|
| Power loss on one or two voters; on all | 11; 9 | 9; 3 | 9; 4 | 18; 10 |
| The same with a wiped voter | 7; 5 | 9; 9 | 9; 9 | 18; 16 |
| Power loss on one or two brokers; on all; on all with one wiped | 9; 6; 0 | 9; 6; 3 | 9; 6; 3 | 18; 12; 6 |
| Witnesses deleted after a power loss; after a stop of all voters | 4; 6 | 6; 5 | 5; 6 | 10; 12 |
| Wiped disk; restored disk | 12; 9 | 8; 7 | 7; 9 | 15; 17 |
| Kill; clean stop; pause | 21; 12; 15 | 20; 13; 14 | 20; 12; 14 | 41; 23; 28 |
| Partition; one-way partition | 12; 9 | 12; 9 | 12; 9 | 24; 18 |
| Slow link; slow disk, two in five just before a power loss | 6; 15 | 6; 15 | 6; 15 | 12; 30 |
| All faults | 168 | 163 | 164 | 328 |
| Answered topic operations | 33,359 | 76,630 | 53,056 | 91,414 |
| Acknowledged offset commits | 67,849 | 154,960 | 98,981 | 179,150 |

At cabde00, no node exited by itself and no Towline node logged an error. Nine of the 18 power losses beside a wiped voter hit
the leader. The longest gaps between acknowledged records were 14 s (static), 16 s (mixed) and 46 s (dynamic).

At 3111516, 20 pauses of 8 s on followers changed no epoch, and a Towline and a stock broker each caught up from
3 million records behind. At ae18ac4 they did so again, and their whole metadata equaled the leader's.

## What it found

**An idempotent producer's records were stored twice.** The broker remembered a producer's last five batches, as stock
does, because a producer has at most five requests in flight. That limit is for each connection. Five batches were
replicated by a leader that did not answer; the client sent five more to the next leader, which evicted the first five.
Their retries got OUT_OF_ORDER_SEQUENCE_NUMBER for 80 s, until the delivery timeout. The client then raised its epoch and
sent four of them again. It took a real client, a backlog and two leader changes in a row; 360 faults on one machine did
not show it. Since 752a34a the broker answers such a retry with DUPLICATE_SEQUENCE_NUMBER, which clients take as success.
`LateRetryTest` fails before that commit and passes after it.

**The same on a compacted topic.** In the second run on ten machines, 26 records were confirmed without an
offset, but three on a compacted partition were stored twice. Compaction removes whole batches, so a new replica sees gaps
in a producer's sequences, and `ProducerEntry` counts only the sequences after the last gap as written. The retry of a
removed batch is refused, and the client resends under a new epoch. This cause is inferred from the history and
reproduced separately; the run's own batches were compacted away before they could be read. Counting gaps as written was
rejected: a producer's first batches can also be missing because they never arrived, and confirming those would lose
records. Compaction now keeps the headers of the last 15 minutes, so no gap arises. The reproducer in `LateRetryTest` fails
before that change and passes after it.

**A dead broker stayed a leader for 26 s.** It died while no controller led, so none saw its connection close, and each
of the following elections gave it a new 9 s lease. Its restarted process could not register meanwhile. A new leader now
probes the brokers that have not connected to it.

**Stock's consumer can throw from `poll`** with "Cannot set a new position without a valid current position", seen once
when all brokers were killed. It checks its position and sets it in two steps, between which its network thread can start
a validation. The group member now restarts from its committed offsets on exactly that error. What it reads is checked as
before. No reply of a broker can cause it: both steps are in one method, and only another thread can come between them.

**A broker that died with the controllers kept its lease through every election.** A restarted controller had never seen
that broker's listener accept, so it did not trust a refusal, and each new leader granted another 9 s. With elections
less than 9 s apart, the restarted broker was refused for 60 s and exited. On 28 machines the same cause stopped all
acknowledgements for 50 s in the static quorum and 122 s in the mixed one; no rule failed, since delay is allowed. Now a
refused registration for the same address makes the leader probe that address. Accepting any process with the same
directory ids was rejected, because a cloned disk has those too. A stock leader still waits for the lease. In the next run,
with other seeds, the longest gaps were 19 s (static), 39 s (mixed) and 23 s (dynamic), under faults every 2 s.

**A deposed leader refused a voter addition.** A partitioned leader resigns after 3 s, but its successor was elected
within 1 s and acknowledged the removal of a voter. The client then asked the former leader to add that voter, and got
DUPLICATE_VOTER from the outdated voter set. It took that as final, so the quorum kept four voters. The controller's
refusals already waited for a commit, but voter changes are answered in the Raft layer. Since 8fa23bf such a refusal waits
until the unchanged voter set has committed again. The seeds do not fix the client's timing, so `VoterChangeTest` covers
this case, and the repeated run may not have. That fix left UNSUPPORTED_VERSION unconfirmed, since a static quorum's log
cannot hold a voter set. All three refusals now commit a LeaderChange without voters, which both versions allow and which
differs from the record of a forced recovery. An auto-joining node's AddRaftVoter and UpdateRaftVoter stay unconfirmed: the
sender may not fetch while it waits, and the commit may need that Fetch.

**Two crashes of all brokers left partitions offline, with intact disks.** After a power loss, all four brokers registered.
The leader appended the registrations and was stopped 0.2 s later, before it answered. They committed, but the brokers were
killed before a retry got through. Their next processes claimed the epochs from before the power loss, so the controller
took each restart as unclean and emptied the ISR and the ELR. `docs/design/controller.md` named this limit; the guarantees did not.
The final reads never ran, so the report also listed missing records and five skips of superseded ones. After an
unclean election, a consumer read all 144,591 acknowledged records of the plain topic; the compacted ones were not read.
Since cabde00 a broker keeps its incarnation id until it has stored the new epoch, so the controller sees a retry. The seed
does not fix the timing: in the repeated run, one broker registered twice under one id across a kill, and never all four.

**A deposed partition leader reports an old end offset.** With a broker cut off from the controllers for 16 s, 48 of
91,364 end offsets in the static cluster and 412 of 76,796 in the dynamic one lacked an acknowledged record. None came from a
leader that showed the record later in the same epoch. [Leadership confirmation](../replication/leadership-confirmation.md) has fixed it since.

**Starved voters with TLS elect nobody.** At a load average near 80, on 16 shared cores, a JVM took 15 to 30 s to start. After a
kill of all controllers, a starting broker reached its registration timeout of 60 s and exited, in two of three runs. With TLS,
five listening voters had no leader for 33 s. Their logs show abandoned handshakes and new connections, which we infer kept
them busy. Nothing was changed; the same seeds pass on idle machines.

## Rules without exemptions

The checker had exempted three documented limits: a resent change, a deposed leader's short end offset, and a retry after
retention. It also took each follower's NOT_CONTROLLER as a change that might still commit, which could explain away a lost one.

| Rule | What provokes it | Violations by 51e5617 in 10 faults |
|---|---|---|
| `request takes effect at most once` | Clients whose every request changes state, and responses that are lost with the leader | 4 |
| `end offset is current` | A leader that only clients reach, for longer than its lease | 289 |
| `acknowledged offset is in range` | The same, with fetches on every broker | 116 |
| `no sequence error` | The same, with each batch sent to a random broker. In a fixed rotation the deposed leader would see every sequence | 1 |
| `topic creation needs only one live broker` | One request for a topic with one replica and a topic on all brokers, so that the rule needs no record of the faults | 40 |

One `KILL_ALL_AND_RESTORE` on each role of 51e5617 gave two leaders in an epoch, two committed logs and 1,548 violations of
`one record per offset`. The runs below were on one machine of 32 cores, at load averages of 50 to 200.

| Build | Voters | Brokers | Rounds of all faults | Result |
|---|---|---|---|---|
| Shortly before dfe21c4 | 3; 5 | Towline | 1; 1 | Pass |
| Shortly before dfe21c4 | 3 | Stock | 1 | Failed, see below. Passes with stock's answers counted |
| dfe21c4 | 3; 5 dynamic with quorum changes; 3 and 2 stock | Towline | 2; 2; 1 | Pass |
| dfe21c4 | 5 | Stock | 1 | Pass |
| Upgrade from 51e5617 | 3; 5, each in both orders | Towline | | Pass. With brokers first, the old controllers refused 96 and 49 placements |
| Upgrade from 51e5617 to 390c9021 | 3; 5 with brokers first; 3 dynamic and secured, with brokers first | Towline | | Pass. With brokers first, 32 and 100 refused placements were counted for the old controllers |
| The same | 3 | Stock | | The first run timed out, because the harness restarted a stock broker and polled `/ready` on it. Passes with stock nodes skipped; 13 out-of-range answers of stock brokers were counted |


Stock brokers failed two rules that no controller decides. After a kill of all, a new coordinator had the whole log but answered
from its older high watermark, once. And 61 reads showed records of the expiring topic at a second offset; the one that we
traced was acknowledged 43 s after it was sent. Both are now counted for stock brokers. The last read of each offset stays strict.

`RandomFaultTest` divides the faults among its three runs. Beside 51e5617's on the same loaded machine, they took 573 s against
478 s. A fourth run on stock brokers took 123 s more and was left out.

## Transactions and stock brokers on separate machines

Two runs on 18 virtual machines, one for each server and recorder, each had two clusters. A fault counts once for each node,
except for a partition or a slowdown of a whole cluster. Each power loss also deleted the witness. For a power loss of a whole role,
its processes were paused together, and then lost power one by one.

| | 42d6cdf | 42d6cdf | 0aca365 | 0aca365 |
|---|---|---|---|---|
| Towline voters | 5 | 3 | 5, dynamic | 3 |
| Four brokers | Towline, follower reads | Stock, two swapped under load | Towline | Stock |
| Power loss of all | Voters; brokers | Voters | Nodes at once | Voters |
| Power loss; kill; clean stop; pause | 11; 7; 1; 5 | 5; 10; 1; 2 | 11; 3; 0; 4 | 6; 3; 0; 2 |
| Restored volume; wiped disk | 4; 2 | 4; 2 | 1; 2 | 2; 2 |
| Partition; slow disk or link | 4; 3 | 4; 3 | 2; 1 | 2; 1 |
| All faults | 37 | 31 | 24 | 18 |
| Acknowledged records | 665,039 | 669,912 | 188,979 | 196,236 |
| Transactions that took effect | 11,535 | 6,047 | 2,694 | 1,177 |
| Wrong answers of stock brokers | | **5,297** | | **1,056** |
| Longest gap: records; quota changes | 13 s; 14 s | 8 s; 31 s | 22 s; **245 s** | 3 s; 31 s |
| Result | Pass | Pass | Pass | Pass |

The last five of the first run's eleven minutes had no faults. No node exited by itself. A script that shares no code with the
harness and exempts nothing found no lost record of the plain topic, no record at two offsets and no epoch with two leaders. In each
cluster, a new consumer also read every acknowledged record of the plain topic while one broker was down. Three pauses of 8 s on
followers forced no election.

**Stock brokers answer wrongly under Towline controllers too.** They gave outdated end offsets, OFFSET_OUT_OF_RANGE and sequence
errors. The history does not name the broker that returned a committed offset, so the harness would also excuse a Towline coordinator
of a mixed cluster. All 155 such reads were made while a stock coordinator was cut off and had a successor.

**Stock's admin client can stop connecting.** After the power loss of all nodes, one client's calls timed out for 245 s, while other
clients' changes succeeded. It resumed 300 s after its start, so we infer that its periodic metadata refresh ended this. That was
within the two minutes of `recovery` only by chance. With 40 such clients on each cluster and another pause and power loss of all
nodes, 37 stalled on Towline brokers and 35 on stock brokers: "Timed out waiting to send the call". The two debug logs that we
read show no attempt to connect. They had the harness's timeouts; the defaults were not tried.

`safe-to-stop` refused the second swap, because the load has topics with one replica. Both swaps therefore ran late: one
after a partition, and one after a kill of all brokers, on a restored volume. No history covers a power loss of all stock brokers.

## Mistakes in the checks

- A second mapping of promises to rules found none for a partition's leadership, its end offset, a record's value or a voter
  that never catches up. A wiped voter also always found a leader. a2f2935 adds these checks and two faults without a leader.
  The last two got their negative tests later, in `ClientChecksTest`.
- A group that stopped reading for good passed. Each group must now read to the end.
- In a mixed quorum, the admin workload excused "unknown topic" whenever stock led a moment later, and then left that
  topic out of its final check. It now deletes directly on the controllers, so it knows which kind answered.
- A retriable timeout of `poll`, during a partition of 10 s, counted as a fatal error.
- The proxy accepted connections before a restarted node listened, which hid the refusal that a controller probes for.
- On a topic with `compact,delete`, retention almost never ran: each compaction merged the oldest segment with new ones.
  We first took this for a mistake of the workload, because stock merges in the same way, and compacted that topic less
  often. But it kept records indefinitely, so the workload is restored and a merged segment now spans at most `segment.ms`.
- The retention rule reported a 20 s old record below the log start. Compaction had removed it as superseded, which left
  a segment of only expired records. The rule now allows that, if the successor was sent before.
- The tests of known failures had been matched by name. Read against their rows, six left part of the expectation out:
  a long poll that expires as leadership ends, `validateOnly` on two APIs, a competing Vote to a wiped voter, the exit after
  a failed replay, fencing during a disk stall, and a follower's retries on a deleted topic. The new tests all passed.

## Not covered

Clock jumps and bit flips on real processes, a witness on another device, and faults during an upgrade. No outage
is as long as `delete.retention.ms`. The shim cannot stall `syncfs`, which the
broker calls through the foreign function API.

No rule requires a record to be fetchable while its leader is still down, only after the recovery. No client reads metadata
from a controller that is catching up.

## Faults, clients and checks as built

In CI, `RandomFaultTest` runs one round of the first three commands and divides the faults among them.

| Fault | Method |
|---|---|
| Kill one node, stop it cleanly, kill all nodes of a role, pause | Signals |
| Partition: full, outbound, inbound, or from half of the nodes; slow link | A TCP proxy on each link, to which a preloaded library reroutes connections. Clients still reach every node |
| A quorum or partition leader that only clients reach | A full partition of 4 s or 13 s, so that a successor takes writes |
| Lost responses | The proxy holds what the quorum's leader sends to the brokers, and discards it when that leader is killed |
| Stalled or slow disk | The library blocks `fsync` and `fdatasync`, or delays each by 20 to 500 ms. It misses a broker's `syncfs` |
| Flapping | Four pauses, partitions or disk stalls of up to 1.2 s, as far apart |
| Wiped disk or rollback of the whole volume, with or without a reboot | The copy is of a running, killed or stopped node. A reboot deletes the witness in memory. Never a stock voter. The role's next fault waits until the node has caught up |
| Kill all nodes of a role and wipe one; kill all controllers and delete their witnesses | The same, but the nodes start while none leads |
| Kill or reboot all nodes of a role and roll one back | That node starts 3 s before the intact ones. A voter starts with enough lagging voters to form a majority |

| Variant | Effect |
|---|---|
| `DYNAMIC_QUORUM` | The quorum has `kraft.version` 1. A wiped voter is formatted with its former directory id |
| `QUORUM_CHANGES` | Every few seconds, a client transfers the leadership, or removes a voter of a dynamic quorum or adds it again |
| `SECURITY` | Every listener requires TLS with a client certificate and SASL PLAIN, and the authorizer is on |
| `FOLLOWER_READS` | Each broker has its own rack, so the `read_committed` consumers read from every replica |
| `TRANSACTION_VERSION_1` | Producers add their partitions themselves, and keep their epoch between transactions |
| `STOCK_BROKERS` | The brokers are stock 4.4.0 |
| `MIXED_BROKERS` | Two of the four brokers are stock 4.4.0, with three fetchers for each leader |

| Clients | What they do | Check |
|---|---|---|
| One for each node, without retries | Race to create, grow, delete and validate one topic | `TopicCheck` searches for a linearization. A change runs at most once, and never after a controller's NOT_CONTROLLER. Refusals are left out while a stock controller may have given them |
| One for each broker, without retries | Create and delete its own topics, with one replica and with one on every broker | `TopicCheck` as above. `PlacementCheck` requires the second creation to succeed whenever the first does |
| One observer for each controller | Fetch the metadata log whenever that controller claims to lead | `QuorumLogCheck` compares leaders, epochs and batch checksums |
| Stock admin client; one reader for each broker | Create numbered quotas in order; list them | `BrokerViewCheck` requires growing, committed prefixes |
| Four stock producers, a live and a final consumer | Write and read records and tombstones, with skewed partitions and keys, on a plain topic, a compacted one, one with 30 s of retention, and one with both | `RecordCheck` requires one log for each partition. `CleanupCheck` allows only superseded and expired records to be missing, and no deleted value to return |
| One for each broker, without retries | Ask for every partition's end offset; fetch its latest acknowledged offset | `EndOffsetCheck` requires one leader in each epoch, and offsets that never decrease in the order of the epochs. `StaleReadCheck` allows no end offset below one that a client had seen, and no OFFSET_OUT_OF_RANGE |
| One idempotent producer for each topic | Send each batch to random brokers, also after its acknowledgement | `RetryCheck` allows no sequence error and no second offset |
| A classic and a KIP-848 group; one offset reader for each broker; a stock admin client | Commit and fetch offsets; reassign the partitions under load | `RegisterCheck` requires the latest acknowledged value. Each group must read to the end |
| Three stock transactional producers; `read_committed` consumers, two live and a final one for each rack; a reader of stable offsets | Commit and abort records and offsets on a plain and a compacted topic; continue after a successor has fenced them; leave transactions to time out | `TransactionCheck` requires that every reader sees a transaction once and completely, or that none sees any of it. Nothing aborted or fenced may be read, and each last stable offset must reach the end |
| One that changes the quorum, without retries | Transfer the leadership; remove and add voters | A refusal must agree with the acknowledged changes, and the final voter set must be complete |

Any error that is not retriable is a violation, and so are a record whose value has changed and a check that had no events.
A stock broker may resend a change. It also gives outdated offsets and sequence errors and stores late retries twice, and a stock
controller may refuse a placement. The report counts such answers without failing, as it does for a node that is not yet upgraded.
The history must show that a stock node gave the answer, appended the second copy, or refused a sequence while it held the unanswered first copy.
The last case comes from stock's log: after a restart it knows only each producer's last batch, and the producer resends the others in a new epoch,
possibly to a Towline leader. Lost data always fails. `ReportTest`, `TransactionCheckTest` and `ClientChecksTest` show
that each rule fails on a bad history. The load is about 1,000 records and 40 topic operations a second, so this tests correctness, not
capacity. It changes no clock and flips no bit; the [simulator](../../../docs/design/simulator.md) does.

One exception of stock's consumer is no violation: "Cannot set a new position without a valid current position", a race
between two of the client's own threads. The group member restarts from its committed offsets, and the report counts it.

## Sequences behind the losses of 0.2.0

Single random faults found almost none of the losses of 0.2.0, so a round also has their triggers. Each ran alone against 6cf777d1 with
`--voters 1 --faults FAULT --launcher ...`. The sequence's timing is not seeded, so a round can miss.

| Fault | Bug | Variant | Rounds | Result at 6cf777d1 |
|---|---|---|---|---|
| `LOWER_MIN_ISR` | R-1 | | 2 | 2 records lost. It needs the producer with the default `request.timeout.ms`; the others have disconnected by then |
| `RAISE_MIN_ISR` | R-2 | | 1 | Records lost |
| `DELAY_ISR_EXPANSION` | R-4 | `NO_SUSPICION` | 3 | Records lost. Under load, a suspicion keeps that follower out of the ISR |
| `REPLACE_PROCESS` | R-5 | | 1 | Records lost |
| `CANCEL_REASSIGNMENT` | R-6 | | 1 | Records lost |
| `REMOVE_DIRECTORY` | D-1 | `NO_ELR` | 1 | Records lost. With the ELR it passed |
| `MOVE_REPLICAS` | D-4 | `NO_ELR` | 4 | Passed: D-4 needs both kills within milliseconds of given writes. `ManualDirectoryChangesTest` places them |
