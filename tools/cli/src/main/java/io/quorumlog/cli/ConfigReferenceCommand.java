package io.quorumlog.cli;

import io.quorumlog.common.config.Setting;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicConfigKey;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.node.NodeRole;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Generates docs/configuration.md and docs/topics.md from the declared settings. */
@Command(
    name = "config-reference",
    description = "Prints every node configuration key with its default, as Markdown.")
final class ConfigReferenceCommand implements Runnable {
  @Option(names = "--topics", description = "Prints the keys of topics instead.")
  private boolean printsTopics;

  @Override
  public void run() {
    if (printsTopics) {
      printTopicReference();
    } else {
      printNodeReference();
    }
  }

  private static void printNodeReference() {
    System.out.print(
        """
        # Configuration

        <!-- Generated: bin/quorumlog config-reference > docs/configuration.md -->

        A node reads a UTF-8 properties file (`--config`), and `--set KEY=VALUE` overrides single keys. A key has
        Kafka's name where it has Kafka's meaning. No key turns syncing off. Only `partition.recovery.wait.ms`, and fewer copies through `min.insync.replicas` or a replication factor, weaken durability.
        [topics.md](topics.md) has the keys of topics, and [security.md](security.md#quotas-and-limits) what exceeding a limit does.

        `quorumlog broker --config FILE --check` lists each key of a file as applied, ignored or refused, with the reason
        and the replacement. A node with a refused key prints the same report and does not start.

        | To change, without a restart | Do this |
        |---|---|
        | The defaults of topics | `kafka-configs.sh`, as in [topics.md](topics.md#cluster-wide-defaults) |
        | Connection limits, throttles | `kafka-configs.sh`, with the [dynamic keys](#dynamic-broker-keys) |
        | Certificates, the cluster secret | Replace the file, as in [security.md](security.md#renewing-certificates) |
        | Log levels | Edit `logger.levels` in the node's file. For a broker, `kafka-configs.sh --broker-logger ID` works too, until it stops |
        """);
    printTable("Brokers and controllers", NodeRole.BROKER, NodeRole.CONTROLLER::acceptsKey);
    printTable("Brokers", NodeRole.BROKER, key -> !NodeRole.CONTROLLER.acceptsKey(key));
    printTable(
        "Controllers",
        NodeRole.CONTROLLER,
        key -> !NodeRole.BROKER.acceptsKey(key) && TopicDefaults.findTopicKey(key) == null);
    System.out.printf(
        "%n## Dynamic broker keys%n%nThese, the three `max.connections` keys and, at level 8, `max.connection.creation.rate` can be stored in the metadata log, which overrides a broker's file. Use `kafka-configs.sh --entity-type brokers`,%nfor one broker or with `--entity-default` for all.%n");
    printRows(BrokerConfigs.ALL.stream());
  }

  private static void printTopicReference() {
    System.out.print(
        """
        # Topic settings

        <!-- Generated: bin/quorumlog config-reference --topics > docs/topics.md -->

        Topics have Kafka's keys, and a change applies at once:

            kafka-topics.sh --bootstrap-server $SERVER --create --topic orders --config retention.ms=86400000
            kafka-configs.sh --bootstrap-server $SERVER --alter --topic orders --add-config max.message.bytes=4194304
            kafka-configs.sh --bootstrap-server $SERVER --describe --topic orders --all

        | Key | Default | Cluster-wide key | Meaning |
        |---|---|---|---|
        """);
    for (TopicConfigKey<?> key : TopicConfigCatalog.getKeys()) {
      String brokerKey = TopicDefaults.findBrokerKey(key.getName());
      if (key.findReasonForNoEffect() == null) {
        System.out.printf(
            "| `%s` | %s | %s | %s |%n",
            key.getName(),
            key.getDefaultValue(),
            brokerKey == null ? "" : "`" + brokerKey + "`",
            key.setting().description());
      }
    }
    System.out.print(
        """

        ## Cluster-wide defaults

        A topic that does not set a key takes the first of these values. A change applies to existing topics too.

        1. The cluster-wide key, set with:

               kafka-configs.sh --bootstrap-server $SERVER --alter --entity-type brokers --entity-default \\
                   --add-config log.retention.ms=259200000,min.insync.replicas=2

        2. The cluster-wide key in the **controllers'** files, where `log.retention.hours` and `log.retention.minutes` work too.
           A controller stores the values with which it has started when it becomes active, unless its file no longer has them. So change all files before you restart the first controller. Removing a key
           from the files changes nothing, so that an incomplete file cannot shorten the retention: write the old value instead.
        3. The default in the table.

        No default differs between brokers. `__consumer_offsets` takes only `min.insync.replicas` from them.

        ## Keys without an effect

        Clients and tools set these unconditionally, so they are validated and stored.

        | Keys | Reason |
        |---|---|
        """);
    Map<String, StringJoiner> namesByReason = new TreeMap<>();
    for (TopicConfigKey<?> key : TopicConfigCatalog.getKeys()) {
      String reason = key.findReasonForNoEffect();
      if (reason != null) {
        namesByReason
            .computeIfAbsent(reason, _ -> new StringJoiner("`, `", "`", "`"))
            .add(key.getName());
      }
    }
    namesByReason.forEach((reason, names) -> System.out.printf("| %s | %s |%n", names, reason));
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
