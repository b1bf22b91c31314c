package io.towline.server.balance;

import io.towline.protocol.extension.balance.BalanceCommand;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command whose moves take time. */
final class MoveOptions {
  @Mixin private ChangeOptions changeOptions = new ChangeOptions();

  @Option(
      names = "--no-wait",
      description = "Return once the command is stored. Its moves also continue after Ctrl-C.")
  private boolean returnsAtOnce;

  void runCommand(BalanceCommand command, ChangeOptions.Continuation waiter) throws IOException {
    if (returnsAtOnce) {
      changeOptions.runCommand(command, "Started. Follow it with towline balance status --watch.");
    } else {
      changeOptions.runCommand(command, waiter);
    }
  }
}
