# M-3: a wildcard controller listener took the quorum down in a swap

- **Found by** an independent test of mixed clusters. With `listeners=CONTROLLER://:PORT` and host names that resolve only on their own
  node, the swapped quorum held 14 elections in 35 s, and `preflight` had passed.
- **Cause.** Towline advertised the canonical host name. Stock 4.4.0 advertises the node's entry of `controller.quorum.voters`.
- **Fix.** Towline does the same for the first controller listener, port included. One method serves the quorum's requests, the controller's
  registration and the VotersRecord of a `kraft.version` upgrade, so all three are fixed.
- **Test.** `ListenersTest.advertisesTheVoterAddressForAWildcardControllerListener`.
- **Cost.** None.
- **Of its kind.** A controller's endpoints were in the order of `listeners`, so `format` could take the wrong one for the first. They now
  follow `controller.listener.names`, as on stock. The receiving side is [M-4](M-004-unreachable-leader-hint.md).
