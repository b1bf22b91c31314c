# Suspicions and checks that are still open

The `leads-*.md` files have the verdicts on the other suspicions, and [changed-tests.md](changed-tests.md) those on the tests that fixes changed.

| Id | Subject | State |
|---|---|---|
| U-13 | A live quorum leader was replaced once at 1.2 million partitions | [Not reproduced](leads-quorum.md); it loses nothing |
| C-2 | The "Nul character" failure, and one failure of `./build verify` on 2 cores | [No cause found](bug-C-2-nul-character.md) |

`RandomFaultTest` runs no transactions with stock brokers, because of T-36.
