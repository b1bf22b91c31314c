# M-990: a stock controller that starts fails a forwarded request (open, stock's)

- **Found by:** `ControllerSwapTest` in CI at 0ec22ab35, during the rollback of a secured cluster.
- **Symptom:** `incrementalAlterConfigs` got `UnknownServerException`. Stock 4.4.0 broker 102 had forwarded it to controller 5, which had started as stock 4.4.0 a second earlier and was a follower.
  That controller logged the request with `AuthorizerNotReadyException`. No Towline node was running.
- **Cause:** A stock broker keeps its cached controller when an idle connection closes, so its next request goes to the former leader's new process. A stock controller opens its listener before it has loaded its ACLs,
  and until then throws that exception for all but super users. It has no error code, so the client gets `UNKNOWN_SERVER_ERROR` and does not retry. The request is not executed.
- **Why no fix exists in Towline:** Only stock nodes take part.
- **Workaround:** Repeat the request.
- **Test:** `StartingStockControllerTest` shows it on stock nodes only, in an assertion that is expected to fail, with a former leader that restarts without a quorum. It also checks the limits of [the exemption](../../checks/chance-failures.md#a-stock-controller-that-starts).
