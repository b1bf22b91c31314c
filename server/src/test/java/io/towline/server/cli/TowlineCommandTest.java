package io.towline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.server.exit.Failures;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TowlineCommandTest {
  @Test
  void showsAnExampleInTheHelpOfEveryCommand() {
    List<CommandLine> commands =
        listCommands(TowlineCommand.createParser())
            .filter(command -> !isFromLibrary(command))
            .toList();
    assertThat(commands)
        .hasSizeGreaterThan(10)
        .allSatisfy(command -> assertThat(command.getUsageMessage()).contains("Example", "--help"));
  }

  @Test
  void parserForOneSubcommandHasTheSameHelpAsTheFullParser() {
    assertThat(TowlineCommand.createParser().getSubcommands().values())
        .filteredOn(command -> !isFromLibrary(command))
        .isNotEmpty()
        .allSatisfy(command -> {
          String name = command.getCommandName();
          assertThat(TowlineCommand.createParser(name).getSubcommands()).containsOnlyKeys(name);
          assertThat(runCommand(0, name, "--help"))
              .isEqualTo(command.getUsageMessage())
              .isEqualTo(runCommand(0, "help", name));
        });
  }

  @Test
  void nestedSubcommandInheritsHelpOption() {
    assertThat(runCommand(0, "quorum", "safe-to-stop", "--help"))
        .contains("--bootstrap-controller");
  }

  @Test
  void completionCoversOtherSubcommands() {
    assertThat(runCommand(0, "generate-completion")).contains("safe-to-stop", "--cluster-id");
  }

  @Test
  void usageErrorShowsCauseAndExampleWithoutOptionList() {
    assertThat(runCommand(Failures.EXIT_USAGE, "server", "--config", "node.properties"))
        .startsWith("towline: Unknown option: '--config'")
        .contains("towline server /etc/kafka/controller.properties")
        .doesNotContain("Show this help");
  }

  @Test
  void usageErrorNamesPossibleSubcommands() {
    assertThat(runCommand(Failures.EXIT_USAGE, "stats")).contains("Did you mean: towline status");
    assertThat(runCommand(Failures.EXIT_USAGE, "quorum")).contains("transfer", "recover");
    assertThat(runCommand(Failures.EXIT_USAGE)).contains("preflight");
  }

  @Test
  void logDumpReportsMissingPath(@TempDir Path directory) {
    String path = directory.resolve("missing").toString();
    assertThat(runCommand(Failures.EXIT_USAGE, "log", "dump", path))
        .contains(path + ": no such file or directory");
  }

  private static String runCommand(int expectedStatus, String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int status =
        TowlineCommand.createParser(arguments).setOut(writer).setErr(writer).execute(arguments);
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }

  private static boolean isFromLibrary(CommandLine command) {
    return List.of("generate-completion", "help").contains(command.getCommandName());
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(TowlineCommandTest::listCommands));
  }
}
