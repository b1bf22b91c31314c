# The minimum ISR of topics with two replicas

## Problem

A4: MirrorMaker 2 creates topics with two replicas. Under Towline's default minimum ISR of 2, stopping either broker stalled the
mirror, and the documented `safe-to-stop` loop never ended. Stock's default is 1.

## Options

| Option | Problem |
|---|---|
| Default of 1 | Weakens P4 for three replicas |
| Cap the minimum at the replica count less one | Overrides an operator's explicit 2. Stock brokers would still stall. A stock controller would keep a replica eligible while a Towline leader commits alone |
| **A topic override of 1, written by the controller** | One more record for each such topic, which counts toward the 10,000 of a request |

Every kind of node reads the override in the same way.

With the ELR feature the default 2 is stored in the log, where it looks like an operator's choice. Bootstrap therefore also stores
`towline.two.replica.min.isr.enable`, and an operator's value removes that. A cluster that was swapped from stock, or formatted by
51e5617, lacks the key and behaves as before.

The controller cannot mark the override as its own, because stock 4.4.0 drops unknown topic keys. Growth to three replicas therefore
removes any value of 1, which errs toward durability.

## safe-to-stop

An explicit minimum can still equal the replica count, and one replica always does. Exit status 0 would end the old loop, but is a wrong
answer. The command exits with 4 once every replica of those partitions is in sync, and the documented loop ends on it.

## A single replica

A reassignment of a partition's only replica gives it two replicas and an ISR of one, which is below the default minimum. On Towline and
stock 4.4.0 brokers, `acks=all` records expired while the target was stopped. Leaving added replicas out of the cap would help only
Towline leaders, so the controller sets the same override with the reassignment. It stays on a topic of one or two replicas, and is removed
when the last such partition has grown to three. The ELR is cleared only if a leader could commit without one of its members, so
the only replica of an offline partition stays eligible.
