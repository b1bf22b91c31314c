# N-1142: A response that moves to a bulk event loop is reserved twice

- **Found by:** an independent test of the large-batch fixes.
- **Symptom:** With 64 MiB of direct memory, a cached batch of 13 MB was acknowledged, but each Fetch of it was closed with "no memory for 26001408 bytes". Release 0.4.0 does the same.
- **Cause:** An encoding that exceeds 512 KiB on a shared event loop is discarded and repeated on a bulk one. Its reservations remained.
- **Fix:** They are released with the discarded encoding. A request's decoding already released its own.
- **Cost:** None.
- **Test:** `TrafficClassTest.reservesAResponseOnceIfItMovesToABulkEventLoop`
