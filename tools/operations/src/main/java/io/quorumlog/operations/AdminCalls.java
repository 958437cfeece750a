package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Setting;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidUpdateVersionException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Turns the failures of the admin client into messages for the operator. */
public final class AdminCalls {
  private AdminCalls() {}

  /** Waits for {@code future}. {@code action} completes the words "cannot". */
  public static <T> T getResult(String action, KafkaFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new StartupException("cannot %s: %s".formatted(action, describeFailure(e)), e);
    }
  }

  private static String describeFailure(ExecutionException failure) {
    return switch (failure.getCause()) {
      case TimeoutException cause ->
          "%s (check that brokers and a controller majority run, that --bootstrap-server is right, and that --command-config has the listener's TLS and SASL settings)"
              .formatted(cause.getMessage());
      case AuthorizationException cause ->
          "%s (the user of --command-config lacks an ACL; see docs/compatibility.md)"
              .formatted(cause.getMessage());
      case InvalidUpdateVersionException cause -> String.valueOf(cause.getMessage());
      case null, default -> String.valueOf(failure.getCause());
    };
  }

  /** Like {@link #getResult}, but returns nothing if the topic has been deleted meanwhile. */
  public static <T> Optional<T> findTopicResult(String action, KafkaFuture<T> future)
      throws InterruptedException {
    return findResult(action, future, UnknownTopicOrPartitionException.class);
  }

  /**
   * Like {@link #getResult}, but returns nothing if the call fails with {@code expectedFailure}.
   */
  public static <T> Optional<T> findResult(
      String action, KafkaFuture<T> future, Class<? extends ApiException> expectedFailure)
      throws InterruptedException {
    try {
      return Optional.ofNullable(getResult(action, future));
    } catch (StartupException e) {
      if (isCausedBy(e, expectedFailure)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  static boolean isCausedBy(StartupException exception, Class<? extends ApiException> failureType) {
    return exception.getCause() instanceof ExecutionException failure
        && failureType.isInstance(failure.getCause());
  }

  /** Sets a dynamic setting for all brokers. */
  public static <T> void setClusterDefault(Admin admin, Setting<T> setting, T value)
      throws InterruptedException {
    var change =
        new AlterConfigOp(
            new ConfigEntry(setting.key(), value.toString()), AlterConfigOp.OpType.SET);
    getResult(
        "set " + setting.key(),
        admin
            .incrementalAlterConfigs(
                Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(change)))
            .all());
  }
}
