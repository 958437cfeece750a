package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.NodeHttp;
import io.quorumlog.systemtests.clients.ClientPair.Profile;
import io.quorumlog.systemtests.clients.ClientPair.Promise;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * The clients run at once while preferred elections move every partition leader and every
 * coordinator around the brokers. Then each reads a compacted topic. No node fails, so the brokers
 * must give only Kafka's errors, and close only the connections that docs/compatibility.md lists.
 * The error metrics name no client, so KafkaJS, which may get one more error, has its own cluster.
 */
class PlannedChangesTest {
  private static final int BROKER_COUNT = 3;

  static final List<Profile> PROFILES =
      Stream.concat(
              ClientMatrixTest.PROFILES.stream(),
              Stream.of(
                  new Profile(
                      "java-2-2",
                      Driver.JAVA_2_2,
                      "enable.idempotence=true",
                      "",
                      EnumSet.allOf(Promise.class)),
                  new Profile("aiokafka", Driver.AIOKAFKA, "", "", EnumSet.allOf(Promise.class))))
          .filter(profile -> profile.driver() != Driver.CONSOLE_TOOLS)
          .toList();

  static final List<Profile> TRANSACTIONAL_PROFILES =
      PROFILES.stream()
          .filter(profile -> profile.driver().hasTransactions())
          .filter(profile -> !profile.consumerSettings().contains("group.protocol"))
          .toList();

  private static final Pattern EXPECTED_ERROR =
      Pattern.compile(
          String.join(
              "|",
              "ApiVersions UNSUPPORTED_VERSION",
              "\\w+ (NOT_COORDINATOR|COORDINATOR_NOT_AVAILABLE|COORDINATOR_LOAD_IN_PROGRESS)",
              "(Produce|Fetch|ListOffsets|OffsetForLeaderEpoch) (NOT_LEADER_OR_FOLLOWER|FENCED_LEADER_EPOCH|UNKNOWN_LEADER_EPOCH)",
              // A coordinator has moved during a verification, and a refused batch leaves a gap.
              "Produce (NOT_ENOUGH_REPLICAS|OUT_OF_ORDER_SEQUENCE_NUMBER)",
              "(Fetch|ListOffsets) OFFSET_NOT_AVAILABLE",
              "Fetch (FETCH_SESSION_ID_NOT_FOUND|INVALID_FETCH_SESSION_EPOCH)",
              "(AddPartitionsToTxn|AddOffsetsToTxn) CONCURRENT_TRANSACTIONS",
              "OffsetFetch UNSTABLE_OFFSET_COMMIT",
              "JoinGroup MEMBER_ID_REQUIRED",
              // A broker has yet to apply a topic's creation.
              "\\w+ UNKNOWN_TOPIC_OR_PARTITION",
              "(Metadata LEADER_NOT_AVAILABLE|ElectLeaders ELECTION_NOT_NEEDED)"));

  /** KafkaJS rejoins at a coordinator move while its handlers still use the former generation. */
  private static final Pattern EXPECTED_KAFKAJS_ERROR =
      Pattern.compile(EXPECTED_ERROR.pattern() + "|(Heartbeat|OffsetCommit) ILLEGAL_GENERATION");

  private static final Pattern EXPECTED_CLOSE_REASON =
      Pattern.compile(".*(on a newer connection|may wait for a former group coordinator).*");

  private static final Pattern ERROR_METRIC =
      Pattern.compile("quorumlog_request_errors_total\\{api=\"(\\w+)\",error=\"(\\w+)\"");
  private static final Pattern EVENT_METRIC =
      Pattern.compile("quorumlog_events_total\\{event=\"(protocol\\.\\w+)\"");
  private static final Pattern CLOSE_LINE =
      Pattern.compile("Closing the connection of client \\S+: (.*)");

  /** The workloads of one cluster, and the errors that its brokers have sent. */
  private record ClusterRun(WorkloadRunner runner, WorkloadRunner readers, Set<String> errors) {
    ClusterRun() {
      this(new WorkloadRunner(), new WorkloadRunner(), new TreeSet<>());
    }
  }

  private static final ClusterRun MAIN_RUN = new ClusterRun();
  private static final ClusterRun KAFKAJS_RUN = new ClusterRun();
  private static final Set<String> EVENTS = new TreeSet<>();
  private static final Set<String> CLOSE_REASONS = new TreeSet<>();

  @BeforeAll
  static void runMostClientsThroughElections() throws Exception {
    runClientsThroughElections(MAIN_RUN);
  }

  @BeforeAll
  static void runKafkaJsThroughElections() throws Exception {
    if (Driver.KAFKAJS.isAvailable()) {
      runClientsThroughElections(KAFKAJS_RUN);
    }
  }

  private static ClusterRun getRun(Profile profile) {
    return profile.driver() == Driver.KAFKAJS ? KAFKAJS_RUN : MAIN_RUN;
  }

  private static void runClientsThroughElections(ClusterRun run) throws Exception {
    Map<String, String> settings =
        Map.of(
            "offsets.topic.num.partitions", "6",
            "log.retention.check.interval.ms", "200",
            "log.checkpoint.interval.ms", "200");
    try (TemporaryCluster cluster = TemporaryCluster.start(1, BROKER_COUNT, settings);
        WorkloadRunner runner = run.runner();
        WorkloadRunner readers = run.readers()) {
      List<Profile> profiles =
          PROFILES.stream()
              .filter(profile -> getRun(profile).equals(run) && profile.driver().isAvailable())
              .toList();
      for (Profile profile : profiles) {
        runner.addWorkload(
            profile.name(),
            new ClientPair(cluster, profile, cluster.getBootstrapServers(), List.of()));
        if (TRANSACTIONAL_PROFILES.contains(profile)) {
          String name = profile.name() + "-transactions";
          runner.addWorkload(
              name,
              new SlowTransactions(
                  cluster, name, profile.driver(), profile.listProducerSettings()));
        }
      }
      CompactedTopicReader.writeTopics(cluster, profiles);
      runner.waitForProgress();
      for (int round = 0; round < BROKER_COUNT; round++) {
        Topics.rotateLeaders(cluster);
        runner.waitForProgress();
      }
      runner.verifyResults();

      for (Profile profile : profiles) {
        readers.addWorkload(profile.name(), new CompactedTopicReader(cluster, profile));
      }
      readers.waitForProgress();
      readers.verifyResults();
      for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
        collectResponses(cluster, brokerId, run.errors());
      }
    }
  }

  @ParameterizedTest
  @FieldSource("PROFILES")
  void deliversEveryRecord(Profile profile) throws Throwable {
    profile.driver().skipTestUnlessAvailable();
    getRun(profile).runner().requireSuccess(profile.name());
  }

  @ParameterizedTest
  @FieldSource("TRANSACTIONAL_PROFILES")
  void commitsEverySlowTransaction(Profile profile) throws Throwable {
    profile.driver().skipTestUnlessAvailable();
    getRun(profile).runner().requireSuccess(profile.name() + "-transactions");
  }

  @ParameterizedTest
  @FieldSource("PROFILES")
  void readsCompactedTopic(Profile profile) throws Throwable {
    profile.driver().skipTestUnlessAvailable();
    getRun(profile).readers().requireSuccess(profile.name());
  }

  @Test
  void sendsOnlyExpectedErrors() {
    assertThat(MAIN_RUN.errors())
        .contains("Produce NOT_LEADER_OR_FOLLOWER", "Heartbeat NOT_COORDINATOR")
        .allMatch(EXPECTED_ERROR.asMatchPredicate());
    assertThat(KAFKAJS_RUN.errors()).allMatch(EXPECTED_KAFKAJS_ERROR.asMatchPredicate());
  }

  @Test
  void closesConnectionsOnlyForListedReasons() {
    assertThat(EVENTS).isSubsetOf("protocol.closed_by_handler", "protocol.offset_commit_timeout");
    assertThat(CLOSE_REASONS).allMatch(EXPECTED_CLOSE_REASON.asMatchPredicate());
  }

  private static void collectResponses(TemporaryCluster cluster, int brokerId, Set<String> errors)
      throws Exception {
    String metrics = NodeHttp.fetchText(cluster, brokerId, "/metrics");
    ERROR_METRIC
        .matcher(metrics)
        .results()
        .forEach(match -> errors.add(match.group(1) + " " + match.group(2)));
    EVENT_METRIC.matcher(metrics).results().forEach(match -> EVENTS.add(match.group(1)));
    CLOSE_LINE
        .matcher(Files.readString(cluster.getDirectory().getLogFile(brokerId)))
        .results()
        .forEach(match -> CLOSE_REASONS.add(match.group(1)));
  }
}
