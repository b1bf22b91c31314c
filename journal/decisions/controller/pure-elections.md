# Elections as a pure function

## Problem

`PartitionChange` took its targets through eleven setters, and its `append` elected, logged, counted and changed three collections outside the log.
A planner could not evaluate a move, and no list said which combinations of setters occur.

## Options

| Option | Verdict |
|---|---|
| Sealed partition states with a codec | Not built. A stock controller can leave any combination of ISR, ELR and recovery state, so each state would need a general case as well |
| **Nine sealed events, and one function from the image, the event and read-only inputs to a result** | Chosen. `PartitionWriter` applies the result: the record, the unlisted replicas, the deferred candidates and the counters |

The computation still uses the fields of a private instance, since its steps refine the same lists in turn.

## Comparison

`TransitionEquivalence`, in bcc0fed3, ran both implementations on one partition of three replicas. Each replica was in the ISR, in the ELR, unlisted,
unlisted and eligible, or none of these. It crossed that with every leader, five last known ELRs, both recovery states and four reassignments, with
every set of fenced brokers, four sets of silent ones, a minimum ISR of 1 to 3, the ELR feature, stock or Towline nodes, and three election policies,
and with each event for each broker. It compared the encoded record, the next state and all state outside the log.

101,440,512 cases, of which 95,085,761 wrote a record, had no difference. They took 8 minutes of CPU time. A leader epoch from `quorum recover` and
metadata versions below the latest were not among them. b13a6871 deleted the old class and the comparison.
