# Adding replicas without replacing a reassignment

## Problem

A broker adds replicas to topics that were created before three brokers had registered. It computed the target from its own image, and
AlterPartitionReassignments has no condition. In one CI run its request replaced a move that `TransactionTakeoverTest` had just sent.
It also undid every deliberate reduction of a coordinator's topic within a second.

## Options

| Option | Verdict |
|---|---|
| Wait for the latest metadata before each request | Only narrows the race |
| Let the controller expand by itself | It cannot see `offsets.topic.replication.factor` in the brokers' files |
| The controller accepts a broker's own request only if it adds replicas to a partition that is not moving | Chosen. Such a request has the forwarding client id and no Envelope |

A reduction is remembered in a cluster default, because stock accepts unknown broker keys and not unknown topic keys. It counts as
deliberate only if it leaves a registered broker unused, so a rebalance of two brokers does not prevent the third replica.
A client's topic is expanded only while [the metadata](../../bugs/replication/R-033-expandable-topics-key.md) lists it.

A stock controller has no such condition, so it gets no request. Creating `__consumer_offsets` with one replica and never expanding it would lose
offsets with one disk, so the topic then needs three brokers, as on stock.
