# N-423: a failing authorizer gave an empty listing without an error

- **Found by:** an independent review of the known issues, by reading. The test reproduces it.
- **Symptom:** while a plug-in threw or timed out, a listing of topics, groups or offsets succeeded and was empty.
- **Cause:** a failure counted as a denial, and a listing omits what is denied.
- **Fix:** a listing or description that a failure has filtered is not sent, and its connection is closed. A resource that the request names is still denied.
- **Cost:** such a client retries until its timeout.
- **Test:** `AuthorizerAdapterTest.sendsNoListingThatAFailureOfTheAuthorizerHasFiltered`.
