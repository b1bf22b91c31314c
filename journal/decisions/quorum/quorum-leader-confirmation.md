# A quorum leader confirms that it leads

## Problem

For up to 3 s, a leader that only clients could reach answered DescribeQuorum with itself as the leader and an old high watermark, and
accepted a transfer. `DeposedLeaderTest` showed both, and the same for a paused leader.

## Options

| Option | Why not |
|---|---|
| A lease from the last Fetch | A clock. A paused leader reads old Fetch requests on waking |
| Commit a record for each request, as a refused voter change does | Monitoring would grow the log, and each answer would wait for a sync |
| Wait for the controller's next no-op record | Up to 500 ms |
| Any Fetch that arrives after the request | It can have been sent before |
| A Fetch that follows, on the same connection, a response sent after the request (chosen) | One round trip, with stock followers too |

A quorum Fetch has no session epoch or other echo, so the connection is the only evidence of order: a follower that gives up on a
response reconnects. The first response on a connection does not count, because the search for the leader shares that connection with the first ordinary Fetch.

Replicas are exempt. A starting voter asks DescribeQuorum before it fetches, so a leader that needs it for a majority could never answer.

The cost is one round trip to a follower for each client's DescribeQuorum, or the follower's sync if it is writing. We did not measure it on real processes.

## The rules as built

Before a leader answers a client's DescribeQuorum or leadership transfer, a majority must have fetched from it after the
request arrived. That takes one round trip to the followers, and no clock. A deposed leader holds the request until it
resigns, at most 3 s, and then answers NOT_LEADER_OR_FOLLOWER. Other replicas, whose client id starts with `raft-client-`, are
answered at once: they take no such answer as final.

## Other answers without a commit

- Metadata and Describe requests are answered from the node's own prefix, which can be out of date. A controller that has
  not caught up since its start closes the connection instead, except for ApiVersions, DescribeCluster and its log levels.
- A leader [confirms its leadership](../../../docs/design/quorum.md#failover) before it answers a client's DescribeQuorum,
  UpdateRaftVoter or leadership transfer (`DeposedLeaderTest` of the quorum).
- A voter change is refused as duplicate, unknown or unsupported only after the leader has committed one more
  record: a LeaderChange that lists no voters.
