package io.quorumlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CommandHelpTest {
  @Test
  void describesEveryCommandAndOption() {
    assertThat(listCommands(RootCommand.createCommandLine()))
        .allSatisfy(
            command -> {
              assertThat(command.usageMessage().description())
                  .as(command.qualifiedName())
                  .isNotEmpty();
              assertThat(command.optionsMap()).as(command.qualifiedName()).containsKey("--help");
              assertThat(command.args())
                  .as(command.qualifiedName())
                  .allMatch(argument -> argument.hidden() || argument.description().length > 0);
            });
  }

  @Test
  void offersJsonInEveryStatusCommand() {
    assertThat(
            listCommands(RootCommand.createCommandLine())
                .filter(command -> command.name().endsWith("status")))
        .isNotEmpty()
        .allMatch(command -> command.optionsMap().containsKey("--json"));
  }

  private static Stream<CommandLine.Model.CommandSpec> listCommands(CommandLine parent) {
    return Stream.concat(
        Stream.of(parent.getCommandSpec()),
        parent.getSubcommands().values().stream().flatMap(CommandHelpTest::listCommands));
  }
}
