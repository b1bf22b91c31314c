# What proves that a process has stopped, or that metadata is current

## Problem

Release 0.4.0 reused the signals of fast failover for actions that cannot be undone. A refused connection ([R-320](../../bugs/replication/R-320-refusal-counts-as-exit.md),
[Q-324](../../bugs/quorum/Q-324-refusal-repeats-change.md)), a release ([R-321](../../bugs/replication/R-321-release-counts-as-stop.md)), a fence
([R-322](../../bugs/replication/R-322-unfenced-broker-lacks-deletion.md)) and a deposed controller's answer ([D-323](../../bugs/storage/D-323-deposed-controller-confirms-retention.md))
each lost records or repeated a change on real processes.

## Decision

A hint may speed up a failover. Each irreversible action asks one place for its proof.

| Action | Place | Proof |
|---|---|---|
| Reuse a name without a broker | `BrokerSessions.hasStopped` | The broker has applied its resignations, or its host sent a FIN and its listeners refuse. In the quorum leader's process, that is the FIN on a standby's Fetch connection ([R-581](../../bugs/replication/R-581-killed-voter-blocks-name.md)) |
| Delete by a setting, or for an unknown topic | `MetadataConfirmer` | A read index from a controller that has confirmed its leadership, or has committed a record since the call |
| Resend a change without the epoch fence | `OutcomeCheck` | `NOT_CONTROLLER`, or the peer ended the copy's connection, refuses new ones and is deposed |

The other options were rejected by reasoning.

| Option | Verdict |
|---|---|
| No exit counts | A killed sole replica would always block its topic's name, and a sole coordinator every name ([R-141](../../bugs/replication/R-141-failover-forgets-exit.md)) |
| Any close of the heartbeat connection, and refusals | Unsafe behind a firewall on the broker's input: the broker's own reset after a timeout passes it. Stock sends a FIN at that timeout, so its FIN does not count |
| A released broker sends a last heartbeat | Stock and 0.4.0 brokers do not |
| Every release waits for the log's end | A stock broker without leaderships would often stop one heartbeat interval later |
| Never resend after a stock controller's exit | Each change in flight at a restart of that controller would fail |
| Wait for the next NoOpRecord instead of a producer id block | Retention would stop under `metadata.max.idle.interval.ms=0` |
| The commit for every read index | Listings and name checks would write up to 1,000 records a second |

## Checks

The simulator's `recreation` scenario has rejected packets and brokers whose metadata lags while they stop or return. It caught five planted bugs, one for each
condition, at seeds 3, 5, 5, 18 and 68. The fault harness has no such fault, since it needs a firewall and root.

## Limits

- A host sends a reset in place of the FIN if the killed process had unread bytes. The exit is then unproven, like that of a stock broker or of another node's broker during a controller failover.
- One proxy that carries a broker's heartbeats and all its listeners looks like the broker when it exits. So does one that carries all listeners of the active controller's node.
- A resend assumes that a running controller does not hold a received copy through both its deposition and its reelection, behind a firewall that forges a reset.
- A new process with a broker's id counts for that broker, as an unregistration does. If a whole ISR is replaced while it runs, what it acknowledges is lost with or without a re-creation,
  since its processes can never rejoin. No barrier can prevent that.
- An exit that a 0.4.0 controller has stored counts until that broker's next heartbeat.
