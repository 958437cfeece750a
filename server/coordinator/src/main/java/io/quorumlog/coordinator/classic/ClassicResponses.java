package io.quorumlog.coordinator.classic;

import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Error responses that encode at every version. */
public final class ClassicResponses {
  private ClassicResponses() {}

  public static JoinGroupResponseData createJoinError(Errors error, String memberId) {
    return new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(memberId);
  }

  public static SyncGroupResponseData createSyncError(Errors error) {
    return new SyncGroupResponseData().setErrorCode(error.code());
  }
}
