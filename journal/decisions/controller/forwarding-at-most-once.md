# A forwarded change takes effect at most once

## Problem

A broker resent a forwarded request after any disconnection, leader change or NOT_CONTROLLER. With its reply delayed, a DeleteTopics
committed, another client created the topic again, the leader was killed, and the resend deleted the new topic.
`ForwardedChangeTest` reproduces that at 51e5617 under Towline and stock 4.4.0 controllers.

## Options

| Option | Result |
|---|---|
| Never resend | Every change sent between a leader's silent failure and the election would fail. Not built |
| Request ids in the log | Exactly once, but needs a record or tag that stock lacks. Not built |
| Compare the state before and after | Wrong: a value that was set, and set back by another client, looks untouched |
| Resend once a later epoch has committed without a record that the request could write | Chosen, with the three additions below |

**A later epoch does not end the first copy.** It can wait in the network and reach the same controller when that leads again.
The first idea was to bind a connection to the epoch in which the controller accepts it, but the broker does not know that epoch, so
both copies could run in the same one. The broker therefore names the epoch in its client id. Controllers that enforce it mark their
incarnation id, since 51e5617 does not. For the others the copy has ended only after an answer or [an exit](proofs-and-hints.md), and the
proof needs a record appended after that, which costs up to 500 ms on an idle cluster. Under a silent stock leader a change in
flight ends with REQUEST_TIMED_OUT.

**NOT_CONTROLLER did not mean "not applied".** A deposed controller sent it for appended records, and Java clients and stock brokers
resend on it. REQUEST_TIMED_OUT at once would fail every change in flight at a planned handover. The deposed leader learns the outcome as
a follower, so it holds the reply until then, for at most 5 s because a stock broker forwards one request at a time.
Voter changes and the `kraft.version` upgrade bypass that path and time out at once.

**A request that ended a controller provably did not run.** The rule above would resend it and end the next, and a broker cannot tell that
from `kill -9`. Handlers' exceptions do not halt a controller, so the remaining cause is an exhausted heap. An unanswered request of more
than 256 KiB or 4 ACL filters is not resent, and a smaller one at most once after a lost connection.

## Checks

With real forwarders, 1,000 seeds of the cluster scenario confirmed 71,339 changes and timed out 588. Planted bugs were caught
early: no check of the log at seed 9, no wait for a later epoch at seed 0, and NOT_CONTROLLER for an appended change at seed 73.

## What is left

- A stock broker resends after a lost connection, and no controller can recognize the copy. A Towline controller [keeps both in order](envelope-order.md).
- Quotas, tokens, features and ACL deletions are compared by record type alone, so an unrelated change of that type prevents a resend.

## The rules as built

### Answers

| Request | Answered when |
|---|---|
| Writes records | They have committed. Each record passes the strict replay before it is appended |
| Writes none, but depends on state: a refusal, `validateOnly`, a listing | A batch appended after its arrival has committed, so a deposed leader cannot answer it. An idle controller writes a no-op for this |
| A heartbeat that changes nothing | At once |
| Reaches a standby, or has appended nothing when leadership ends | At once, with `NOT_CONTROLLER` |
| An admin change that is appended but uncommitted when leadership ends | The log shows its outcome: the result if it has committed, `NOT_CONTROLLER` if it never will. `REQUEST_TIMED_OUT` after 5 s, at shutdown, or if only part of it has committed |
| A node's own request in that state, such as a registration or an ISR change | At once, with `NOT_CONTROLLER`. Its records may still commit, and it is safe to repeat |

Topic creation, deletion and growth, reassignments and config changes are atomic: one batch of
[bounded size](../../../docs/reference/limits.md#controller-and-quorum). A larger request gets `POLICY_VIOLATION`. Fencing, ISR changes and elections are split over
batches, in an order in which a successor can continue from any prefix.

### Forwarding

A Towline broker sends each client's admin request to the active controller on a connection of its own: at most 16 small requests
and 16 bulk ones at a time. If no result comes back, it decides from the committed log whether to resend.

| The first copy | The broker |
|---|---|
| Was never written to a connection, or got a `NOT_CONTROLLER` that a Towline controller has marked as final | Resends |
| Is unanswered by a controller that has confirmed its [peer version](peer-version.md) on that connection | Resends once a later epoch has committed with no record that the request could have written. The connection's client id names the epoch, and the controller refuses a delayed copy in any other |
| Went to a stock controller or an earlier Towline release | Resends once that controller has answered `NOT_CONTROLLER` or has closed the connection, refuses new ones and is deposed, and a later record has committed with no such record before it |
| May have taken effect, or is undecided after 15 s | Answers `REQUEST_TIMED_OUT`, which clients do not resend on. Read the state to learn the outcome |
| Is unanswered, and has more than 256 KiB or 4 ACL filters, or has lost two connections | Answers `REQUEST_TIMED_OUT`, because the request may be what ended the controller |

The broker replies once its own metadata has the change, so that the client's next request to it sees the change. After a creation, an election, a feature or broker change, or a
config change of a topic that it leads, it also waits for its replicas. A Towline controller reports the change's offset with its response; under a stock one
the broker asks for the high watermark instead.
