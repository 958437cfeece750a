package io.quorumlog.cli;

import io.quorumlog.common.config.Setting;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.node.NodeRole;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** Generates docs/configuration.md from the settings that the nodes declare. */
@Command(
    name = "config-reference",
    description = "Prints every node configuration key with its default, as Markdown.")
final class ConfigReferenceCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(
        """
        # Configuration

        <!-- Generated: bin/quorumlog config-reference > docs/configuration.md -->

        A node reads a UTF-8 properties file (`--config`), and `--set KEY=VALUE` overrides single keys. A key has
        Kafka's name where it has Kafka's meaning. An unknown key or an invalid value stops start-up. No key weakens
        durability: every acknowledged record is synced, and there are no unclean elections.
        """);
    printTable("Brokers and controllers", NodeRole.BROKER, NodeRole.CONTROLLER::acceptsKey);
    printTable("Brokers", NodeRole.BROKER, key -> !NodeRole.CONTROLLER.acceptsKey(key));
    printTable("Controllers", NodeRole.CONTROLLER, key -> !NodeRole.BROKER.acceptsKey(key));
    System.out.printf(
        "%n## Dynamic broker keys%n%nThese are stored in the metadata log. Set them with `kafka-configs.sh --entity-type brokers`, for one broker or with%n`--entity-default` for all.%n");
    printRows(BrokerConfigs.ALL.stream());
  }

  private static void printTable(String heading, NodeRole role, Predicate<String> keyFilter) {
    System.out.printf("%n## %s%n", heading);
    printRows(role.getSettings().stream().filter(setting -> keyFilter.test(setting.key())));
  }

  private static void printRows(Stream<Setting<?>> settings) {
    System.out.printf("%n| Key | Default | Meaning |%n|---|---|---|%n");
    settings
        .distinct()
        .sorted(Comparator.comparing(Setting::key))
        .forEach(
            setting ->
                System.out.printf(
                    "| `%s` | %s | %s |%n",
                    setting.key(),
                    Objects.requireNonNullElse(setting.defaultValue(), "required"),
                    setting.description()));
  }
}
