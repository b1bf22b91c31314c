# U-800: a start-up cache from another processor crashed the node

- **Found by:** a run on 1,008 brokers, whose installation had been trained on a processor with AVX-512 and copied to machines without it. The Dockerfile does the same.
- **Symptom:** 646 of the brokers started, served, and then ended with SIGILL in an `AdapterBlob`, most while topics were being created.
- **Cause:** JDK 25 stores the adapters between compiled and interpreted code in the cache. They save the vector registers of the training machine, and the JVM checks the collector when it loads them, but not the processor. That code runs only when a compiled call is first linked to a compiled method, so the start succeeds.
- **Fix:** the launcher turns off the caching of machine code, for every command. With that option and the same cache, no broker on those machines crashed.
- **Cost:** each start generates 775 adapters. That was not timed.
- **Test:** `CommandLineTest.loadsNoMachineCodeFromTheStartUpCache` checks the JVM's effective flags. No test has a second kind of processor.
