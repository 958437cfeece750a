package io.quorumlog.operations;

import io.quorumlog.metadata.BrokerConfigs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Tells the controllers that brokers which they cannot reach are stopped. */
@Command(
    name = "confirm-stopped",
    description =
        "States that no fenced, unregistered or replaced process of these brokers runs, so that their partitions and deleted topics' names can go to other brokers. A process that is only cut off or suspended may then acknowledge writes that are lost.")
public final class ConfirmStoppedCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(
      paramLabel = "BROKER_ID",
      arity = "1..*",
      description = "The brokers that the refusal has named.")
  private List<Integer> brokerIds = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      AdminCalls.setClusterDefault(
          admin,
          BrokerConfigs.CONFIRM_STOPPED,
          brokerIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
    System.out.printf(
        "Recorded that brokers %s are stopped. Repeat the refused request.%n", brokerIds);
    return 0;
  }
}
