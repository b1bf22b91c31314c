# D-203: A follower never catches up with a leader's local start offset

Fixed.

**Symptom.** With segments that stayed local for under a second, a restarted follower restarted from the store once a second for a minute, and never joined the ISR.

**Cause.** Each `OFFSET_MOVED_TO_TIERED_STORAGE` counted as a consecutive failure. After the longest backoff, the new offset had left the leader too.

**Fix.** A failure at a new fetch offset resets the backoff. `TieredStorageTest.catchesUpAfterAStoreOutageWhileTheLocalStartAdvances` covers it.
