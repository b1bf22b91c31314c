# A rebalance on 306 brokers, beside 0.4.0 and stock

## Question

The two clusters of [1,008 brokers](zone-loss-at-1008-brokers.md) had different machines, so they do not show whether the changes since 0.4.0 gain or cost anything
with relays, network delay and starved machines. That needs alternating runs on the same separate machines, and 102 with 4 cores and three brokers each are the fewest that it takes.
