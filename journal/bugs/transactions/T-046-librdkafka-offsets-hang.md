# T-46: librdkafka 2.14 hangs in `send_offsets_to_transaction` (open)

- **Found by:** independent tests of clients. It is librdkafka #5511.
- **Symptom:** the call never returns after the broker of its group's coordinator has stopped. In a rolling restart, 1 of 18 producers hung on Towline and 5 of 9
  on stock 4.4.0.
- **Cause:** the client removes a broker that has left the metadata, although it is its cached coordinator.
- **No broker can end the hang,** because the call sends no request. Preventing it would mean listing stopped brokers in Metadata, so that every client's
  listing of groups waits for them. That was not built.
- **Expected to fail:** `known-bugs/clients/run librdkafka-offsets-hang`.
