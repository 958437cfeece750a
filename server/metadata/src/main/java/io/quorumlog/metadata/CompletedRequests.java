package io.quorumlog.metadata;

import io.quorumlog.metadata.MetadataRecord.CompleteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The administrative requests that have taken effect and that their brokers may still repeat (Raft
 * dissertation, section 6.3). A broker's next request removes those that it no longer waits for,
 * and the end of its registration removes all.
 */
public record CompletedRequests(Map<Integer, List<CompleteRequest>> requestsByBrokerId) {
  static final CompletedRequests EMPTY = new CompletedRequests(Map.of());

  /** Returns the response of a request that has taken effect, or null. */
  public byte @Nullable [] findResponse(int brokerId, long sequence) {
    return requestsByBrokerId.getOrDefault(brokerId, List.of()).stream()
        .filter(request -> request.sequence() == sequence)
        .map(CompleteRequest::response)
        .findFirst()
        .orElse(null);
  }

  CompletedRequests addRequest(CompleteRequest request) {
    List<CompleteRequest> requests =
        new ArrayList<>(requestsByBrokerId.getOrDefault(request.brokerId(), List.of()));
    requests.removeIf(earlier -> earlier.sequence() < request.firstPendingSequence());
    requests.add(request);
    Map<Integer, List<CompleteRequest>> next = new TreeMap<>(requestsByBrokerId);
    next.put(request.brokerId(), requests);
    return new CompletedRequests(next);
  }

  CompletedRequests removeBroker(int brokerId) {
    if (!requestsByBrokerId.containsKey(brokerId)) {
      return this;
    }
    Map<Integer, List<CompleteRequest>> next = new TreeMap<>(requestsByBrokerId);
    next.remove(brokerId);
    return new CompletedRequests(next);
  }
}
