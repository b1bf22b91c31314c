# A zone's partition, restart and power loss at 1,008 brokers, with transactions

## Questions

The [earlier runs](zone-loss-at-1008-brokers.md) left these, which one machine cannot answer:

1. Does a zone's network partition heal without an exit, a second election or an operator?
2. Do transactions and both group protocols stay exact through a zone's failures?
3. Does a rack restart as documented, now that Q-800 is fixed? How long does a return take without Q-801?
4. What does pacing by the 90th percentile do to a rebalance at this size?
