# A log with a lost segment leads only by an unclean election

Release 0.3.0 let such a log lead if no complete one was known. Recovery may have to guess the lost segment's epochs and transaction markers, so a diverged
follower could join the ISR ([D-39](../../bugs/storage/D-039-divergence-in-lost-segment.md)), and no operator had accepted that.

## Decision

- A log comparison never elects a log that lacks segments.
- A broker that is elected anyway refuses the role and reports the replica's directory as lost, so that any controller shows the partition as offline.
- It accepts if the topic has `unclean.leader.election.enable=true`, or if Towline controllers have elected it uncleanly among several replicas.
- An incomplete follower discards its log only after the leader has answered an OffsetForLeaderEpoch in its epoch.

## Options

| Option | Result |
|---|---|
| Take the recovery state RECOVERING for the operator's consent | Stock sets it by itself for the last known leader, and so does Towline for a sole replica |
| Refuse without a report | The metadata names a leader, so no metric shows the outage, and an unclean election answers ELECTION_NOT_NEEDED |
| Probe sole replicas before their election | Not built: each would need a route from the controllers to return from a power loss |
| Discard an incomplete follower's log once the metadata names a leader, as before | Built, and failed under a stock 4.4.0 controller with two incomplete replicas. One emptied its log for the other, which refused. The unclean election chose the empty one: 0 of the 25 remaining records were served |
| Delete `MissingMarkers`, `FillerRuns` and `LostRecordScan` | Not done. Accepting the loss of a segment does not accept wrong outcomes for transactions outside it ([D-44](../../bugs/storage/D-044-marker-in-first-filler.md)) or a stalled stock follower ([D-42](../../bugs/storage/D-042-follower-ends-inside-batch.md)). Logs that 0.3.0 has filled also lead already |

## Cost

A partition without a complete replica is offline until an operator acts. A stock broker still leads without its segment.
