# Listings of a client whose broker list lacks a coordinator

This describes release 0.4.0. [A later decision](listing-overlap.md) removed the rules that drop a forward.

## Problem

A client that read its broker list during a broker's restart sends no listing to that broker until its next Metadata request, which librdkafka sends every 5 minutes.
The former coordinators covered it for 60 s, after which it missed that broker's groups without an error ([Q-181](../../bugs/quorum/Q-181-outdated-broker-list.md)).

## Options

| Rule | Result |
|---|---|
| [Claims](listing-claims.md) of 5 minutes for every client id | Built. It failed in a rolling restart, where no broker is known to every client |
| Refuse the listing, or close its connection | Not built. As far as we know, librdkafka repeats no listing and selects the brokers before it reconnects, so the next listing would be incomplete too |
| **The broker that sent the outdated list forwards the listing** | Chosen. The client knows that broker in any order of restarts |
| That for every client | Built. kafkajs refreshes its list at one broker and then asks the brokers in sequence, so 3 of 4 idle clients got duplicates after 77 s. It did not help kafka-python |
| Every broker forwards for 10 minutes after a return, whatever list it sent | Built, and as exact after a single restart. It could cover a list whose connection has closed. But each listing then costs a request from every broker to every returned coordinator, and every connected client can get the duplicates described below |

## Decision

A connection stores the brokers of its latest Metadata response for 10 minutes (`BrokerLists`). A listing on it is forwarded to each coordinator that those lack.
The client may have read a later list elsewhere, so that coordinator answers only if the client id has not asked it within 1 s before or after, and only to one broker (`ListingSources`).
It answers as it would the client, so claims and moves need no further rule. This applies to clients that send any software name, and not to ListGroups version 0.

## Measurement

Three brokers had 30 groups and 30 transactional ids. One broker was restarted, or all three in sequence. Clients connected before and during each outage, and listed every 3 s, or three times after 75 s without a request.
The table counts the listings from 66 s after the last return. Each figure is one run on a busy machine.

| Clients | Restart | Incomplete before | Incomplete now |
|---|---|---|---|
| librdkafka 2.14 | Single | 17 of 22 | 0 of 228, up to 400 s |
| librdkafka 2.14 | Rolling | 26 of 56 | 0 of 57 |
| kafka-python 2.3 | Single | 11 of 11 | 3 of 114: those of the idle client. The other keeps a claim |
| kafka-python 2.3 | Rolling | 29 of 31 | 26 of 26 |
| Java 4.4 and kafkajs | Both | 0 | 0 |

None of those listings had a duplicate. kafka-python clients that had lost a connection failed every listing, before and now, and are not counted.

## Cost

A forwarded listing takes 1 s. A client that does know the coordinator, and whose request reaches it over 1 s late, gets duplicates while one of its connections has an outdated list.

## Late forwards

A connection keeps its outdated list although the client has refreshed it elsewhere. When its broker paused for 2.6 s, the forward arrived too late to match the client's own request, and the client [got duplicates](../../checks/last-fixes-0.4.0.md) that 0.3.0 did not give.

| Rule | Result |
|---|---|
| Drop a forward if its client id and host have asked directly since the return | Not built. Of two clients with the default id on one host, the one with the outdated list would miss entries without an error |
| Fail such a forward | Not built. That client would get errors until its next refresh |
| **Drop it if the id has asked directly within 30 s, and has listed on only one connection of the forwarding broker within 60 s** | Chosen |

A client asks every broker that it knows, so the forwarding broker usually sees a second client too, and then sends an ordinary forward. After a pause it can read the outdated client's request first, which then [misses the entries](../../checks/last-fixes-0.4.0.md). A direct request from before the coordinator's latest unfencing does not count.
With this rule, the reproduction had no missing or repeated entry in 12 listings during four pauses, in one run. In another, a client with an outdated list missed nothing in four listings, 3 to 25 s after a current client with its id.

A client with an outdated list now misses entries for 30 s after another with its id has asked the returned broker but not the forwarding one, as on 0.3.0. Clients that share an id still get duplicates from a late forward.
