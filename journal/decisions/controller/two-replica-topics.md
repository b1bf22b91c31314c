# The minimum ISR of topics with two replicas

## Problem

A4: MirrorMaker 2 creates topics with two replicas. Under Towline's default minimum ISR of 2, stopping either broker stalls the
mirror, and the documented `safe-to-stop` loop never ended. Stock's default is 1.

## Options

| Option | Problem |
|---|---|
| Default of 1 | Weakens P4 for three replicas |
| Cap the minimum at the replica count less one | Overrides an operator's explicit 2. Stock brokers would still stall. A stock controller would keep a replica eligible while a Towline leader commits alone |
| A topic override of 1, written by the controller (0.2.0) | [Loses records with one disk](../../bugs/replication/R-007-automatic-minimum-isr.md). Stock 4.4.0 drops unknown topic keys, so the controller could not mark the override as its own |
| **No exception** | The stall remains until the operator adds a replica or lowers the minimum |

## safe-to-stop

A minimum can equal the replica count, and with one replica it always does. Exit status 0 would end the old loop, but is a wrong
answer. The command exits with 4 once every replica of those partitions is in sync, and the documented loop ends on it.

## A single replica

A reassignment of a partition's only replica gives it two replicas and an ISR of one, which is below the default minimum. Towline's
controller and leaders therefore leave adding replicas out of the cap. A stock controller counts them, so a leader uses the lower cap only while
the ELR is empty. A new target drops an abandoned addition at once, which would otherwise count as an original replica. A stock leader still refuses `acks=all`.
