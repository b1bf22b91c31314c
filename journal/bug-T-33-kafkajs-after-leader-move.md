# T-33: kafkajs loses records when a leader moves (open)

- **Found by** an independent test of clients. After a broker's pause of 2 s, 13 to 24 acknowledged records were missing. Stock moves no leader for
  such a pause, and lost none.
- **Cause.** After any retriable error, kafkajs reuses the sequences of the whole request, assigns keyless records anew, and skips the brokers that
  have answered.
- **No fix yet.** A checksum of each cached batch would detect the reused sequences, but not the records that are never sent again. Only
  avoiding the error covers those: a former leader would have to forward such requests, or leaders would have to move as rarely as on stock.
  Neither was tried.
- **Test.** `KnownBugsTest`, case `kafkajs-short-pause`.
