package io.towline.server.cli;

import io.towline.server.inspect.SafeToStopCommand;
import io.towline.server.recover.RecoverCommand;
import io.towline.server.recover.TrustCommand;
import picocli.CommandLine.Command;

/** {@code towline quorum}. */
@Command(
    name = "quorum",
    description = "Checks and changes the controller quorum.",
    subcommands = {
      SafeToStopCommand.class,
      TransferCommand.class,
      TrustCommand.class,
      RecoverCommand.class
    },
    footer = {"", "Example:", "  towline quorum safe-to-stop 1"})
final class QuorumCommand {}
