# Q-644: a lagging broker on a slow link never catches up

- **Found by:** an independent test of the metadata path.
- **Symptom:** At 3 Mbit/s, a broker received 21 MB in 60 s for a backlog of 6 MB, applied none, and stayed unfenced without a warning. A snapshot does the same at 4 Mbit/s. At 8 Mbit/s it takes 6 s. Stock shares it.
- **Cause:** A response of 1 MiB outlasts the fixed timeout of 2 s, and is requested again at the same size. On a shared link, the wait behind the other brokers' replies does the same.
- **Fix:** A request's timeout restarts whenever a part of its response arrives (`ClientConnection`). For stock brokers and shared links, a controller [sizes each catch-up reply](../../decisions/delivery/snapshot-serving.md#slow-links) by the previous one's timing (`ReplySizer`).
- **Cost:** Three more round trips at the start of a catch-up. A response that stops halfway fails one timeout after its last byte.
- **Not covered:** A stock broker still cannot receive a single batch that takes over 2 s on its link, or catch up below about 0.5 Mbit/s.
- **Tests:** `CatchUpTest.brokerCatchesUpOverALinkOf3Megabits`, `ReplySizerTest` and `SenderTest.restartsTheTimeoutWhileTheResponseArrives`.
