package io.towline.server.cli;

import io.towline.protocol.extension.BuildId;
import io.towline.server.CheckpointCommand;
import io.towline.server.balance.BalanceCommands;
import io.towline.server.balance.BrokerCommands;
import io.towline.server.balance.TopicCommands;
import io.towline.server.demo.DemoCommand;
import io.towline.server.exit.Failures;
import io.towline.server.format.FormatCommand;
import io.towline.server.format.RandomUuidCommand;
import io.towline.server.inspect.PreflightCommand;
import io.towline.server.inspect.StatusCommand;
import io.towline.server.local.UpCommand;
import io.towline.server.training.CommandRunner;
import io.towline.server.training.TrainCommand;
import java.io.PrintWriter;
import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The parser of {@code towline} and its subcommands. */
@Command(
    name = "towline",
    description = "A Kafka-compatible broker cluster on one pull-based Raft log.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100,
    versionProvider = TowlineCommand.class,
    footer = {"", "Example:", "  towline up"})
final class TowlineCommand implements CommandLine.IVersionProvider, CommandRunner {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          UpCommand.class,
          DemoCommand.class,
          FormatCommand.class,
          RandomUuidCommand.class,
          ServerCommand.class,
          StatusCommand.class,
          BalanceCommands.class,
          BrokerCommands.class,
          TopicCommands.class,
          PreflightCommand.class,
          CheckpointCommand.class,
          QuorumCommand.class,
          LogCommand.class,
          TrainCommand.class);

  /**
   * Returns a parser with only the subcommand that {@code arguments} start with, or else with all.
   * Each subcommand costs start-up time; see journal/decisions/platform/command-start-up.md.
   */
  static CommandLine createParser(String... arguments) {
    var parser = new CommandLine(new TowlineCommand());
    SUBCOMMANDS.stream()
        .filter(type ->
            arguments.length > 0 && type.getAnnotation(Command.class).name().equals(arguments[0]))
        .findFirst()
        .ifPresentOrElse(parser::addSubcommand, () -> addAllSubcommands(parser));
    return parser
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, command, _) -> Main.reportFailure(failure, command.getErr()));
  }

  @Override
  public int runCommand(String... arguments) {
    return Main.runCommand(arguments);
  }

  @Override
  public String[] getVersion() {
    return new String[] {
      "towline %s (build %s)"
          .formatted(Main.class.getPackage().getImplementationVersion(), BuildId.CURRENT)
    };
  }

  private static void addAllSubcommands(CommandLine parser) {
    SUBCOMMANDS.forEach(parser::addSubcommand);
    parser.addSubcommand(AutoComplete.GenerateCompletion.class);
    parser.addSubcommand(CommandLine.HelpCommand.class);
  }

  /** Omits the option list, which can scroll the error off the screen. */
  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("towline: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, output);
    CommandLine.Help help = command.getHelp();
    output.print(help.fullSynopsis() + help.commandList() + help.footer());
    output.flush();
    return Failures.EXIT_USAGE;
  }
}
