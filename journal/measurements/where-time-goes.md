# Where a rebalance's time goes

## Questions

One machine starves 51 real brokers, and simulated brokers have no replicas, threads or heap. So these need separate machines:

1. At 1,000 brokers with enough processors, how long is each phase of a rebalance, what do the machines do meanwhile, and why are the last ones last?
2. How does that compare with 300 brokers that share the same machines equally, and an idle broker with one of about 20?
3. How long does a zone's power loss stall 1,000 brokers, and does its return complete?
4. On 300 machines, what are this release's ratios to stock in three alternating runs, with each kind of broker? How do a zone's silence and partition, and the power loss of all machines, end?

5. Does the fix of R-201 end the controller's saturation after a zone's loss? It did not show at 300 brokers, and simulated brokers confirm no leadership.

Ten brokers saturated a machine of 4 cores, and three did not. So the first three questions get 168 machines of 8 cores, with six brokers each.
