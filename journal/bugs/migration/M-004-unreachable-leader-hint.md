# M-4: a broker lost a stock leader that has a wildcard listener

- **Found by** an independent test of mixed clusters. Stock 4.0.2 and 3.9.1 advertise their host name for such a listener. After a leader
  change, a Towline broker could not resolve it and stayed fenced. `safe-to-stop` and `preflight` failed on the healthy stock quorum.
- **Cause.** Nodes and tools preferred the address in a leader hint to the configured one.
- **Fix.** In a static quorum a node uses `controller.quorum.voters`. A tool that is told an address which it was not given asks that one
  and its own, and uses the first that answers as the leader.
  The first fix also relayed the configured address to other nodes. An independent test of it showed brokers that cannot reach that one, so
  hints keep the advertised address.
- **Test.** `StaticVoterAddressTest`.
- **Cost.** One more round trip for such a tool. A node of a static quorum no longer follows a voter to an address that its file lacks.
- **Of its kind.** `--bootstrap-controller` had the same fault, and has the same fix.
