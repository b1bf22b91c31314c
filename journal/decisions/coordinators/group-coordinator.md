# Keeping coordinator state consistent with its log

## Problem

A coordinator must not reveal a change that is not committed, and must not wait for one change
before it starts the next.

## Options

| Design | Cost |
|---|---|
| Apply a change when it commits | One replication round per change of a group |
| Run ahead, with versioned collections to read committed state and roll back, as stock does | Every structure is versioned, and every change is written once as a record and once as its replay |
| **Run ahead, hold every response until all earlier records commit, reload after a failed append** | A heartbeat can wait one round behind another group's commit. A failed append interrupts the rebalances of its partition |

Only the third was built; the choice was by reasoning, not measurement. An append fails when the
leadership moves, which reloads anyway, or when the partition cannot commit, when no group in it can
make progress either. Requests that arrive together share one batch.

Holding responses does not stop a deposed leader from answering a read when it has nothing to
commit, and an old offset makes a consumer repeat work. At first, reads appended a tombstone for an
unused key. Below the minimum ISR each such append failed and caused a reload: 558 in one run, with every read
timing out. Refusals and heartbeats were not covered at all. Every response without a commit now waits for the
[leadership confirmation](../replication/leadership-confirmation.md). Below the minimum ISR the shard is read-only, so that one
member's refused commit does not discard the state that others read. A new coordinator whose log ends above its high
watermark serves only the groups that those records do not change: they may or may not have been acknowledged.

## Listing while coordinators move

9 of 788 listings failed with NOT_COORDINATOR, which clients do not retry for ListGroups. Mapping it to a retriable error
would have hidden a worse result: the client asks only that broker again, the successor has already answered, and the
groups are missing. No broker knows whether another has answered, so a complete listing needs two brokers to list the group.

| Option | Verdict |
|---|---|
| The former coordinator lists what it had | Shows groups that the successor has deleted |
| Every broker lists every group | Quadratic, and breaks tools that describe groups on the broker that listed them |
| **The former coordinator asks its successor, for an overlap period** | Chosen. The request is a ListGroups whose state filter names partitions |

The first version recognized the Java client by its software name and gave it 60 s, and all others 1 s, to keep duplicates rare. A listing
whose requests were 2 s apart then missed groups, and one slow broker is enough for that.

| Client | Requests | Duplicates | An error from one broker |
|---|---|---|---|
| kafka-python 2.3.0 | Parallel, to its cached brokers | Removed | Fails the listing |
| kafkajs 2.2.4 | One broker after another | Kept | Fails the listing |
| librdkafka 2.14 | Parallel | Kept; its pull request 5417 removes them | Not read |

So an error during the overlap would fail listings for a minute, and a ListGroups request has no field that ties it to the others of its
listing. Now every client gets 60 s, and the successor returns a partition only if it has answered a listing without it, or has started, in
that time. That avoids duplicates in a new cluster and for an occasional listing. A monitor that lists every few seconds still sees moved
groups twice for a minute, where it was 1 s. The state filter stays: without it the former coordinator would have to fetch all of its
successor's groups, and could not tell a partition that is empty from one that has moved on. ListTransactions uses the same class.
A successor on stock or 51e5617 answers that filter with no groups, so it gets a plain listing, which the former coordinator filters by partition.
Such a successor cannot say what it has omitted, so its entries are duplicates for the whole 60 s.

That rule still gave every client duplicates after any client's listing or a broker's start, and the Java client removes none from transactions.
`TransactionTest` failed once for it. The successor now keeps its omissions for each client id (`ListingHistory`), whose hash the selectors carry.
The address is not part of the key, because brokers can see different ones.

We first let a listing that got the partition from the successor cancel that id's earlier omissions. But listings can overlap, on one connection
or between clients with a default id, and the former coordinator cannot tell which one it serves. The earlier one then missed entries, which is
worse than a duplicate. So an omission counts for the whole 60 s, and other ids get exact listings.

For 60 s after a successor's start or unfencing, a client's cached metadata may lack it, so it returns its moved partitions for every id. The exception is a Java or
librdkafka client that connected after the unfencing, and whose id has reached the successor within 2 s. The former coordinator asks again after 1 s, in case that request was on its way.

## What the comparison with stock found

All eight client configurations passed before `GroupDifferentialTest` existed. Its first run still
found four differences: SyncGroup 5 must name its protocol; a refused join has a null protocol name;
the first member epoch is 2; and an unknown KIP-848 group is GROUP_ID_NOT_FOUND.

## Refusing transactions

The Java client hides the message of an authorization error but shows that of UNSUPPORTED_VERSION.
librdkafka gives up only on the authorization error. The FindCoordinator version tells them apart.

## The rules as built

- A response is sent only when every earlier change in its partition is on the disks of all in-sync
  replicas. If that fails, the request gets a retriable error and the partition is loaded again.
- A response without a commit waits for a [leadership confirmation](../../../docs/design/replication.md#leadership-confirmation),
  so a deposed coordinator gives only retriable errors, also to heartbeats.
- Below `min.insync.replicas`, a coordinator serves offset fetches, descriptions, listings and classic
  heartbeats. Other requests get COORDINATOR_NOT_AVAILABLE, and no session or offset expires.
- A client assembles a listing from all brokers. So that it misses no group that moves meanwhile, a former
  coordinator keeps listing its partitions, with current groups from its successor, and a restarted broker
  does so for its replicas. This lasts 60 s, and only if the successor has started, or has answered that client id without
  the partition, in that time; or if it is a stock broker.
  The Java client and kafka-python remove duplicate groups; librdkafka 2.14 and kafkajs show them.
  While a partition has no leader, a listing gets a retriable error.
- A commit that lowers an offset may be a delayed one if its connection is older than the member's latest, or than the coordinator's return to
  this broker. The coordinator closes that connection, and a live client repeats the commit on a new one.
- A new coordinator serves once all that it loaded is committed. Members keep their ids and
  partitions.

Restart the consumers one at a time with `group.protocol=consumer`. The first converts the group as
soon as it is stable; the others keep working as classic members, assigned by the broker. The same
works in reverse. The group becomes a classic one again when its last KIP-848 member
is gone. A group whose assignor attaches user data to assignments, such as Kafka Streams', cannot be
converted.
