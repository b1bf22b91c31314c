# A rack's documented restart and a zone's power loss at 1,008 brokers

## Questions

The [previous run](zone-partition-at-1008-brokers.md) lost its logs and latencies, and restarted a rack without approval. One machine starves 51 real brokers, so these need the same 168 machines:

1. Does `safe-to-stop --rack` approve in a healthy cluster, and does that rack then restart without an exit, an election or a loss?
2. How long do producers wait, and why are some brokers late, now that Q-801 is fixed?
3. Where does a rebalance's time go with the final pacing?
