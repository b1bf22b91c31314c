# The benchmark's log check raced with its own probes

At b210653 two runs reported ISR changes as acknowledged but missing from the committed log: one in `failover`, and one
`zone-failure` run of three, with no election. The data of both runs was gone.

## Cause

The check read the leader's high watermark, waited until it had applied the log up to there, and then looked for **every** change
acknowledged so far, including those acknowledged after that read. It was right only with no request in flight. `failover` called it
beside its background load; `zone_failure` and `rolling_restart` call it beside the probes.

To reproduce it, the `smoke` workload's `zone_failure` phase at b210653 repeated that one call 1,500 times on busy cores. A failed
check printed the change and looked for it again 500 ms later.

| | Towline | Stock 4.4.0 |
|---|---|---|
| Checks that failed, of 1,505 | 249 | 35 |
| Changes reported missing | 390 | 93 |
| Of those, acknowledged before the high watermark was requested | 0 | 0 |
| Found in the committed log, at or above the high watermark that the check had read | 390 | 93 |
| Found at that offset by `towline log dump`, on each of the three voters | 390 | not looked for |

For example, one check read the high watermark 10,263. An ISR change was acknowledged 5.5 ms after that request, and its record has
offset 10,264. The original runs cannot be examined, but they made the same calls and printed the same message.

## Wrong guesses

- **The returning brokers' ISR changes were in flight.** The phase waits for their answers. The changes in flight were probes.
- **An AlterPartition that changes nothing was answered with success.** The server does that, but the generator never sends one
  here: the size of its proposed ISR always differs from the size at the partition epoch that it names.
- **Waiting for the background load in `failover` fixes it** (5504687). That fixed one caller of three.

## Fix

The check takes the list of acknowledged changes first, and then reads the high watermark. A change that is acknowledged in between
stays for the next check, and every phase ends with one. No caller has a precondition now.

The same 1,500 calls then passed. A server that was altered to acknowledge its 700th ISR change without appending it failed the run.
The message now has the high watermark, the leader, the requested ISR and the partition's state in the log.
