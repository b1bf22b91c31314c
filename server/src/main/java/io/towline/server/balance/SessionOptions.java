package io.towline.server.balance;

import io.towline.server.inspect.QuorumOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to the balancer. */
final class SessionOptions {
  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean printsJson;

  BalanceSession openSession() {
    return new BalanceSession(quorumOptions.connect(), printsJson);
  }
}
