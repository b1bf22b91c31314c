# Catch-up beside in-sync replication

A follower had one session for each leader, and one request in flight that waited for the sync of up to 16 MiB. So a move delayed every
other partition of that pair of brokers, and the leaders took its target for slow. `CatchUpFetcher` now copies such replicas separately.
