package io.quorumlog.monitoring.lag;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Timing;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Polls all unfenced brokers when a reader needs the lag and the last result is old. Confined to
 * its loop.
 */
public final class LagPoller {

  private final EventLoop loop;
  private final long maxResultAgeNanos;
  private final long maxHeapBytes;
  private final List<Consumer<ClusterLag>> callbacks = new ArrayList<>();
  private @Nullable ClusterLag result;
  private long resultNanos;

  public LagPoller(EventLoop loop, Duration maxResultAge, MemoryBudget budget) {
    maxHeapBytes = budget.heapBytes() / 3;
    maxResultAgeNanos = maxResultAge.toNanos();
    this.loop = loop;
  }

  public void requestLag(ClusterImage image, Consumer<ClusterLag> callback) {
    if (result != null && loop.getNanos() - resultNanos < maxResultAgeNanos) {
      callback.accept(result);
      return;
    }
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      new Poll(image).finishIfAnswered();
    }
  }

  private final class Poll {
    private final LagCalculator calculator;
    private final List<Connection> connections = new ArrayList<>();
    private final Timer timeout = loop.schedule(Timing.QUERY_TIMEOUT_NANOS, this::finishPoll);
    private int finishedCount;

    Poll(ClusterImage image) {
      calculator = new LagCalculator(image, maxHeapBytes);
      image.getBrokers().stream()
          .filter(broker -> broker.state() != BrokerRegistration.State.FENCED)
          .forEach(this::requestReport);
    }

    private void requestReport(BrokerRegistration broker) {
      int connectionIndex = connections.size();
      Connection connection =
          loop.getNetwork()
              .connect(
                  broker.brokerId(),
                  broker.internalEndpoint(),
                  Service.MONITORING,
                  new ConnectionHandler() {
                    @Override
                    public void handleFrame(ByteBuf frame) {
                      BrokerReport page = BrokerReport.CODEC.decodeFully(frame);
                      calculator.addPage(broker.brokerId(), page);
                      if (page.isLastPage()) {
                        connections.get(connectionIndex).close();
                        finishedCount++;
                        finishIfAnswered();
                      } else {
                        requestPage(connections.get(connectionIndex));
                      }
                    }

                    @Override
                    public void handleClose(CloseReason reason) {
                      finishedCount++;
                      finishIfAnswered();
                    }
                  });
      connections.add(connection);
      requestPage(connection);
    }

    private static void requestPage(Connection connection) {
      connection.sendEmptyMessage();
    }

    private void finishIfAnswered() {
      if (finishedCount == connections.size()) {
        timeout.cancel();
        finishPoll();
      }
    }

    private void finishPoll() {
      connections.forEach(Connection::close);
      ClusterLag lag =
          calculator.computeLag(connections.size(), result == null ? List.of() : result.groups());
      result = lag;
      resultNanos = loop.getNanos();
      callbacks.forEach(callback -> callback.accept(lag));
      callbacks.clear();
    }
  }
}
