# T-3: refusing part of a request made kafkajs lose records

- **Found by** an independent test of leads. While one of two directories stalled for 8 s, 16 of 508 acknowledged records were lost.
- **Cause.** The broker appended the batches for the healthy directory and refused the others. kafkajs reused the sequences of all for other
  records, which then counted as retries.
- **Fix.** The backlog is checked once for the request, before any append. That is not enough with several brokers: kafkajs assigns keyless
  records anew, and sends only to the brokers that failed. So requests up to Produce 7, its latest version, are still appended until they have added
  16 MiB, or an eighth of the memory for requests. Holding all requests instead would fill the memory for clients' traffic, and stop the healthy directories.
- **Test.** `DiskBacklogTest`.
- **Cost.** While a directory is overloaded, batches for other directories in the same request of up to Produce 7 are refused too. The cache can grow by that reserve.
- **Of its kind.** `ValidationBudget` refuses the rest of a request that expands to more than 128 MiB plus 32 times its size. That stays, because
  the retry of a wholly refused request would never succeed.
