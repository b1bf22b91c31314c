package io.towline.server.cli;

import io.towline.server.inspect.LogDumpCommand;
import picocli.CommandLine.Command;

/** {@code towline log}. */
@Command(
    name = "log",
    description = "Reads the metadata log.",
    subcommands = LogDumpCommand.class,
    footer = {"", "Example:", "  towline log dump --follow"})
final class LogCommand {}
