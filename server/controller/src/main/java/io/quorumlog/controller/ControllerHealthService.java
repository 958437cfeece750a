package io.quorumlog.controller;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import java.util.List;

/** Answers a broker's request for a {@link HealthReport}. */
record ControllerHealthService(Voter voter, ProcessDescription process) {
  ConnectionHandler acceptConnection(Connection connection) {
    return new ConnectionHandler() {
      @Override
      public void handleFrame(ByteBuf frame) {
        if (HealthReport.Request.CODEC.decodeFully(frame).requiresSync()) {
          voter.rewriteState(
              () ->
                  voter.listUnconnectedWitnesses(witnessIds -> sendReport(connection, witnessIds)));
        } else {
          sendReport(connection, List.of());
        }
      }

      @Override
      public void handleClose(CloseReason reason) {}
    };
  }

  private void sendReport(Connection connection, List<Integer> unconnectedWitnessIds) {
    connection.sendMessage(
        HealthReport.CODEC, HealthReport.createForController(process, unconnectedWitnessIds));
  }
}
