package io.towline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
  @Test
  void showsAnExampleInTheHelpOfEveryCommand() {
    List<CommandLine> commands =
        listCommands(Main.createCommandLine())
            .filter(command -> !command.getCommandName().equals("generate-completion"))
            .toList();
    assertThat(commands)
        .hasSizeGreaterThan(10)
        .allSatisfy(command -> assertThat(command.getUsageMessage()).contains("Example", "--help"));
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(MainTest::listCommands));
  }
}
