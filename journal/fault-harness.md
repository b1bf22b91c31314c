# Fault harness

## Problem

The simulator runs the state machines, but not the sockets, threads, file system or real clients. The promises needed a
check on real processes, written from the requirements and the docs instead of the code.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| Partitions without root | A preloaded `connect` sends each node's traffic to its own loopback address, where a proxy listens | Proxy addresses in the config would be bypassed, since leaders and brokers advertise their own. Network namespaces need root |
| Who sends topic operations | One wire client for each node, without retries | Stock's admin client retries and picks the node, so it never talks to a deposed leader for long, and no refusal could be checked |
| Forwarded changes | May run a second time within the call, or later if the call took 400 ms or more | With exactly-once, a broker's resend is a false violation. With unlimited late copies, nearly every history passes |
| Search cost | A new topic after every 40 answers | One topic accumulates unanswered operations, and the search is exponential in those |
| Leaders' logs | One observer for each controller | One observer that follows the leader reads each batch once, and so compares nothing |

## The checks can fail

- `ReportTest` has a bad history for each rule.
- With `min.insync.replicas=1` and unclean election, 96 faults violated five rules, among them 168,724 lost records and
  46 outdated committed offsets.
- With the exemption for stock voters removed, a mixed run had 3,766 uncommitted batches sent to observers.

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

The ten virtual machines were five voters, four brokers and the recorder. The three clusters ran side by side, so each
fault hit all of them: 207 random ones, including power loss on one or two voters, on all voters and on all brokers, and
six wiped or restored disks. They shared a file system, so one broker's `syncfs` also saved the others' unsynced writes.

At 3111516, 20 pauses of 8 s on followers changed no epoch, and a Towline and a stock broker each caught up from
3 million records behind.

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
before that change and passes after it. The run on ten machines has not been repeated since.

**A dead broker stayed a leader for 26 s.** It died while no controller led, so none saw its connection close, and each
of the following elections gave it a new 9 s lease. Its restarted process could not register meanwhile. A new leader now
probes the brokers that have not connected to it.

**Stock's consumer can throw from `poll`** with "Cannot set a new position without a valid current position", seen once
when all brokers were killed. It checks its position and sets it in two steps, between which its network thread can start
a validation. The group member now restarts from its committed offsets on exactly that error. What it reads is checked as
before.

## Not covered

TLS, tombstones, voter changes, clock jumps and bit flips on real processes. The shim cannot stall `syncfs`, which the
broker calls through the foreign function API.
