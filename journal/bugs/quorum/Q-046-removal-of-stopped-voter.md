# Q-46: RemoveRaftVoter for a stopped voter of two times out (refuted)

An independent test left this lead. One voter of two is no majority, so the leader resigns after 3 s, and nobody can append the removal.
Stock 4.4.0 does the same. One run each, on two real controllers whose follower got SIGTERM:

| Request | Towline | Stock |
|---|---|---|
| At once | Succeeds | Succeeds |
| After 5 s | Times out | Times out |

A removal without a leader would be unsafe: each side of a partition could remove the other. Remove the voter before you stop it, or start it again.
