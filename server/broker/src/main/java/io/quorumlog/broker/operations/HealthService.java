package io.quorumlog.broker.operations;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.raft.Observer;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.StorageSettings;
import java.util.List;

/** Answers each {@link HealthProbe}. A broker that fails a step gives no answer. */
final class HealthService {
  private final ControllerSession session;
  private final Observer observer;
  private final Replicas replicas;
  private final Disk disk;
  private final long minFreeBytes;
  private final Worker worker;
  private final ProcessDescription process;

  HealthService(BrokerServices services, Observer observer) {
    this.session = services.session();
    this.observer = observer;
    this.replicas = services.replicas();
    this.disk = services.runtime().getDisk();
    this.minFreeBytes = services.settings().get(StorageSettings.MIN_FREE_BYTES);
    this.worker = services.loop().createWorker("health");
    this.process =
        ProcessDescription.describeProcess(
            services.settings(), services.loop().getWallClockMillis());
  }

  ConnectionHandler acceptConnection(Connection connection) {
    return new ConnectionHandler() {
      @Override
      public void handleFrame(ByteBuf frame) {
        if (HealthReport.Request.CODEC.decodeFully(frame).requiresSync()) {
          syncAndSendReport(connection);
        } else {
          sendReport(connection);
        }
      }

      @Override
      public void handleClose(CloseReason reason) {}
    };
  }

  private void syncAndSendReport(Connection connection) {
    session.waitForCurrentMetadata(
        HealthProbe.TIMEOUT.toNanos(),
        isCurrent -> {
          if (isCurrent) {
            observer.rewriteWitnessState(() -> replicas.waitForSync(() -> sendReport(connection)));
          } else {
            connection.close();
          }
        });
  }

  /** Measures the free space anew, because the log store measures it only after a write. */
  private void sendReport(Connection connection) {
    worker.submit(
        disk::getUsableBytes,
        usableBytes ->
            connection.sendMessage(
                HealthReport.CODEC,
                new HealthReport(
                    session.getBrokerEpoch(),
                    usableBytes < minFreeBytes,
                    StorageSettings.isDiskFull(usableBytes, minFreeBytes),
                    observer.canVote(),
                    process,
                    replicas.getCatchUpProgress(),
                    List.of())),
        _ -> connection.close());
  }
}
