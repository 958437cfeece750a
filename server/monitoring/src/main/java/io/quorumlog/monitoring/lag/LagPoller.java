package io.quorumlog.monitoring.lag;

import io.netty.buffer.ByteBuf;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Polls all unfenced brokers when a reader needs the lag and the last result is old. Confined to
 * its loop.
 */
public final class LagPoller {
  private static final long MAX_RESULT_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final List<Consumer<ClusterLag>> callbacks = new ArrayList<>();
  private @Nullable ClusterLag result;
  private long resultNanos;

  public LagPoller(EventLoop loop) {
    this.loop = loop;
  }

  public void requestLag(ClusterImage image, Consumer<ClusterLag> callback) {
    if (result != null && loop.getNanos() - resultNanos < MAX_RESULT_AGE_NANOS) {
      callback.accept(result);
      return;
    }
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      new Poll(image).finishIfAnswered();
    }
  }

  private final class Poll {
    private final ClusterImage image;
    private final List<Connection> connections = new ArrayList<>();
    private final List<BrokerReport> reports = new ArrayList<>();
    private final Timer timeout = loop.schedule(TIMEOUT_NANOS, this::finishPoll);
    private int failureCount;

    Poll(ClusterImage image) {
      this.image = image;
      image.getBrokers().stream()
          .filter(broker -> broker.state() != BrokerRegistration.State.FENCED)
          .forEach(this::requestReport);
    }

    private void requestReport(BrokerRegistration broker) {
      int connectionIndex = connections.size();
      Connection connection =
          loop.getNetwork()
              .connect(
                  broker.internalEndpoint(),
                  Service.MONITORING,
                  new ConnectionHandler() {
                    @Override
                    public void handleFrame(ByteBuf frame) {
                      reports.add(BrokerReport.CODEC.decodeFully(frame));
                      connections.get(connectionIndex).close();
                      finishIfAnswered();
                    }

                    @Override
                    public void handleClose(CloseReason reason) {
                      failureCount++;
                      finishIfAnswered();
                    }
                  });
      connections.add(connection);
      connection.sendFrame(output -> output.writeByte(0));
    }

    private void finishIfAnswered() {
      if (reports.size() + failureCount == connections.size()) {
        timeout.cancel();
        finishPoll();
      }
    }

    private void finishPoll() {
      connections.forEach(Connection::close);
      ClusterLag lag = ClusterLag.combineReports(image, reports, connections.size());
      result = lag;
      resultNanos = loop.getNanos();
      callbacks.forEach(callback -> callback.accept(lag));
      callbacks.clear();
    }
  }
}
