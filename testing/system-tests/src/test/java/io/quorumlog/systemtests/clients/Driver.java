package io.quorumlog.systemtests.clients;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The command lines of the clients that follow {@code clients/README.md}. */
enum Driver {
  JAVA_4,
  JAVA_3,
  JAVA_2,
  /** Precedes the software name in ApiVersions. */
  JAVA_2_2,
  CONSOLE_TOOLS,
  CONFLUENT_KAFKA,
  KCAT,
  KAFKA_PYTHON,
  AIOKAFKA,
  KAFKAJS,
  SARAMA;

  private static final Path INSTALL_DIRECTORY =
      Path.of(System.getProperty("user.home"), ".cache", "quorumlog", "clients");

  /** Returns true in CI, where a missing client is a failure. */
  boolean isAvailable() {
    return System.getenv("CI") != null
        || switch (this) {
          case JAVA_4, JAVA_3, JAVA_2, JAVA_2_2, CONSOLE_TOOLS -> true;
          case AIOKAFKA -> Files.exists(INSTALL_DIRECTORY.resolve("aiokafka/packages"));
          // The installation ends with this file.
          case CONFLUENT_KAFKA, KCAT, KAFKA_PYTHON, KAFKAJS, SARAMA ->
              Files.exists(INSTALL_DIRECTORY.resolve("sarama-driver"));
        };
  }

  void skipTestUnlessAvailable() {
    assumeTrue(isAvailable(), this + " is not installed: run testing/system-tests/clients/install");
  }

  /** Each setting is {@code KEY=VALUE}. */
  ClientProcess startProducer(String servers, String topic, List<String> settings)
      throws IOException {
    return new ClientProcess(
        switch (this) {
          case KCAT ->
              appendOptions(
                  List.of("kcat", "-P", "-b", servers, "-t", topic, "-K", "\t"), "-X", settings);
          case CONSOLE_TOOLS ->
              appendOptions(
                  createToolCommand(
                      "ConsoleProducer",
                      "--bootstrap-server",
                      servers,
                      "--topic",
                      topic,
                      "--reader-property",
                      "parse.key=true"),
                  "--command-property",
                  settings);
          default -> createCommand("produce", servers, topic, settings);
        });
  }

  boolean hasTransactions() {
    return this != KCAT && this != CONSOLE_TOOLS && this != SARAMA;
  }

  /** The transactional id, and the group that gets its offsets, have the name of the topic. */
  ClientProcess startTransactor(String servers, String topic, List<String> settings)
      throws IOException {
    return new ClientProcess(
        createCommand(
            "transact", servers, topic, concatenate(settings, "transactional.id=" + topic)));
  }

  /** Copies {@code topic} exactly once to the topic that has the name of its {@code group.id}. */
  List<String> createCopierCommand(String servers, String topic, List<String> settings) {
    return createCommand("copy", servers, topic, settings);
  }

  /** The consumer's group has the name of the topic. */
  ClientProcess startConsumer(String servers, String topic, List<String> settings)
      throws IOException {
    return switch (this) {
      case KCAT ->
          new ClientProcess(
                  appendOptions(
                      List.of(
                          "kcat",
                          "-u",
                          "-b",
                          servers,
                          "-G",
                          topic,
                          "-f",
                          "Partition:%p\\tOffset:%o\\t%s\\n",
                          "-X",
                          "auto.offset.reset=earliest",
                          topic),
                      "-X",
                      settings))
              .stoppingBySignal();
      case CONSOLE_TOOLS ->
          new ClientProcess(
                  appendOptions(
                      createToolCommand(
                          "consumer.ConsoleConsumer",
                          "--bootstrap-server",
                          servers,
                          "--topic",
                          topic,
                          "--group",
                          topic,
                          "--from-beginning",
                          "--formatter-property",
                          "print.partition=true",
                          "--formatter-property",
                          "print.offset=true"),
                      "--command-property",
                      settings))
              .stoppingBySignal();
      default ->
          new ClientProcess(
              createCommand("consume", servers, topic, concatenate(settings, "group.id=" + topic)));
    };
  }

  /** Returns the command that runs {@code className} with the tests' class path. */
  static List<String> createJavaCommand(String className, String... arguments) {
    return concatenate(
        createJavaCommand(System.getProperty("java.class.path"), List.of(className)), arguments);
  }

  private static List<String> createJavaCommand(String classPath, List<String> arguments) {
    return concatenate(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xmx256m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            classPath),
        arguments.toArray(String[]::new));
  }

  static List<String> createNodeCommand(String scriptPath, String... arguments) {
    return concatenate(
        List.of(
            "env", "NODE_PATH=" + INSTALL_DIRECTORY.resolve("node_modules"), "node", scriptPath),
        arguments);
  }

  private static List<String> createToolCommand(String toolName, String... arguments) {
    return createJavaCommand("org.apache.kafka.tools." + toolName, arguments);
  }

  private List<String> createCommand(
      String mode, String servers, String topic, List<String> settings) {
    String python = INSTALL_DIRECTORY.resolve("python/bin/python").toString();
    List<String> program =
        switch (this) {
          case JAVA_4 -> createJavaCommand(JavaDriver.class.getName());
          case JAVA_3 -> createOldJavaCommand("3.9.1", JavaDriver.class);
          case JAVA_2 -> createOldJavaCommand("2.8.2", JavaDriver.class);
          case JAVA_2_2 -> createOldJavaCommand("2.2.2", JavaDriver.class);
          case AIOKAFKA ->
              List.of(
                  INSTALL_DIRECTORY.resolve("aiokafka/bin/python").toString(),
                  "clients/aiokafka_driver.py");
          case CONFLUENT_KAFKA -> List.of(python, "clients/confluent_kafka_driver.py");
          case KAFKA_PYTHON -> List.of(python, "clients/kafka_python_driver.py");
          case KAFKAJS -> createNodeCommand("clients/kafkajs_driver.js");
          case SARAMA -> List.of(INSTALL_DIRECTORY.resolve("sarama-driver").toString());
          case KCAT, CONSOLE_TOOLS ->
              throw new IllegalStateException(this + " has no driver program");
        };
    return concatenate(
        concatenate(program, mode, topic, "bootstrap.servers=" + servers),
        settings.toArray(String[]::new));
  }

  /** Returns the command that runs {@code mainClass} with {@code version} of kafka-clients. */
  static List<String> createOldJavaCommand(
      String version, Class<?> mainClass, String... arguments) {
    String classPath =
        Stream.concat(
                Stream.of("target/old-clients/kafka-clients-" + version + ".jar"),
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                    .filter(entry -> !entry.contains("/org/apache/kafka/")))
            .collect(Collectors.joining(File.pathSeparator));
    return concatenate(createJavaCommand(classPath, List.of(mainClass.getName())), arguments);
  }

  private static List<String> appendOptions(
      List<String> command, String option, List<String> values) {
    return Stream.concat(
            command.stream(), values.stream().flatMap(value -> Stream.of(option, value)))
        .toList();
  }

  private static List<String> concatenate(List<String> first, String... second) {
    return Stream.concat(first.stream(), Stream.of(second)).toList();
  }
}
