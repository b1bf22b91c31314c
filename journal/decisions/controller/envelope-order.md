# The order of a stock broker's Envelopes

**Problem.** A stock broker's connection to the controller is reset. It resends the change, which is acknowledged, and so is a later one. The first copy
then arrives on the old connection and undoes the later change. An independent history check found it, and a case on real processes ended with the
first value of `retention.ms`. Stock controllers do the same, but an acknowledged change must never be reordered.

| Option | Result |
|---|---|
| Recognize the copy by the client's correlation id | Rejected. Clients reuse those ids, and a successor would not know them |
| Close every earlier connection with the broker's client id | Wrong. Its heartbeat and AlterPartition channels share that id |
| Order only the connections that have carried an authorized Envelope | Not enough. The resend can go to another leader, and the first copy can arrive when the first controller leads again |
| **That, and no connection from before the term** | Chosen (`EnvelopeOrder`) |

The rule applies to a client id that is a number, as stock's is. A Towline broker uses up to 32 connections and has its [epoch fence](forwarding-at-most-once.md).
The controller checks at arrival, where it closes a superseded connection, and again at execution, because a request can wait in a queue that a later one bypasses.

**Cost.** A stock broker that kept an idle connection from this controller's earlier term reconnects and resends once.

**What is left.** Both copies can execute, in order, so a resent creation can get `TOPIC_ALREADY_EXISTS`, and a resent change can follow another client's.
The client is still waiting then. Under a stock leader nothing is ordered, and no Towline node takes part. That case of `ForwardedChangeTest` is expected to fail.

**Tests.** `EnvelopeOrderTest` and `ForwardedChangeTest`.
