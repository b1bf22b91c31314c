# Pairing the requests of a listing

## Problem

After one pause of a broker, librdkafka listed 48 entries for 30 groups, because a former coordinator repeated its entries for 60 s.
[T-22](../../bugs/transactions/T-022-inexact-listings.md) shows that no rule is exact, so the rules were compared by their wrong listings.

## Measurement

Three brokers had 30 groups and 30 transactional ids. One was paused for 12 s, the next restarted and the third killed, each followed by a preferred election, and the run went on for 65 s.
Java 4.4 (groups and transactions), kafkajs, librdkafka and kafka-python listed every 200 ms. A new librdkafka and a new kafka-python client also listed every second, so those shared their default ids.
The machine was busy. Failed listings are not counted; under every rule, the connected kafka-python client kept failing after the kill. Semicolons separate runs.

| Rule | Listings | With a missing entry | With a duplicate |
|---|---|---|---|
| 0.3.0: the former coordinator adds what the successor omitted for that client id within 60 s | 721; 727; 672 | 0; 0; 0 | 204; 204; 199 |
| Stock's: a broker lists only what it leads (a patch of 0.3.0) | 2,401; 2,386; 2,418 | 120; 116; 63 | 0; 0; 0 |
| Pairing alone | 1,241 | 4 | 65 |
| Pairing, unless another connection with the id has an unpaired listing | 1,234 | 0 | 118 |

## Options

Stock's rule would delete about 400 lines, and has fewer wrong listings than 0.3.0. But they are omissions, which a client cannot detect, whereas it can remove a duplicate. Each connected client missed entries during the pause.
After the restart, kafka-python, and librdkafka in two runs, kept an outdated broker list and missed entries until the next fault.

A listing asks each broker once, so the successor pairs its latest complete response with one request to each former coordinator, which then adds nothing.
Java's duplicate listings of transactions fell from 66 to 5, and those of kafkajs from 31 to 5. A paired listing also skips the former coordinator's delay of 1 s.

The first version assumed that pairing also protects clients that share an id. It does not: one with an outdated broker list took the other's pair, and three tests of `GroupReadTest` failed.
So those clients still get duplicates for up to 60 s, as often as in 0.3.0.

## Decision

Pairing was reverted after [an independent test](../../checks/groups-0.4.0.md), so the rule of 0.3.0 stays. A kafka-python client had connected during a broker's pause. After another client with its id had listed only that
broker, it got 20 of 30 groups without an error, in 6 of 6 listings. Release 0.3.0 returned all 30.

No pairing avoids that. Both brokers see the same requests as when one client asks them in sequence, so a rule that gives that client no duplicate omits entries here.
A listing that starts after a move therefore cannot be both exact and always complete. `GroupReadTest.listsTheGroupsOfAnUnknownBrokerForAClientThatHasListedBefore` fails with pairing.
