package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/**
 * Sends the Metadata responses that are too large to keep in memory. The worker measures one, and
 * the loop encodes it again as the client reads.
 *
 * <p>A response holds its topics after the image has replaced them. When another starts, the oldest
 * are closed until the rest hold no more replaced partitions than the image has current ones.
 */
final class MetadataStreams {
  /** One slice, and the list of brokers. */
  private static final int STREAM_BYTES = 64 * 1024;

  private record Stream(RequestContext context, TopicSelection selection, MetadataSlices slices) {}

  private record Measurement(int sizeBytes, int leaderlessCount, List<Stream> excessStreams) {}

  private final MetadataView view;
  private final ResponseWorker worker;

  /** The newest first. */
  private final List<Stream> streams = new ArrayList<>();

  MetadataStreams(MetadataView view, ResponseWorker worker) {
    this.view = view;
    this.worker = worker;
    view.addListener(_ -> removeEndedStreams());
  }

  void sendResponse(RequestContext context, MetadataSlices.Contents contents) {
    removeEndedStreams();
    List<Stream> earlierStreams = List.copyOf(streams);
    var stream = new Stream(context, contents.selection(), new MetadataSlices(contents));
    streams.addFirst(stream);
    ClusterImage image = view.getImage();
    worker.submitTask(
        context,
        () ->
            measureResponse(
                contents,
                earlierStreams.subList(
                    countPermittedStreams(
                        earlierStreams.stream().map(Stream::selection).toList(), image),
                    earlierStreams.size())),
        measurement -> {
          for (Stream excess : measurement.excessStreams()) {
            if (excess.slices().hasNext()) {
              excess
                  .context()
                  .closeConnection("its unread Metadata response holds replaced topics");
            }
          }
          TopicSelection selection = contents.selection();
          selection.errors().forEach(topic -> context.countError(topic.error()));
          if (measurement.leaderlessCount() > 0) {
            context.countErrors(Errors.LEADER_NOT_AVAILABLE, measurement.leaderlessCount());
          }
          context.sendStreamedResponse(
              measurement.sizeBytes(),
              stream.slices(),
              STREAM_BYTES + (long) Integer.BYTES * selection.topics().size());
        });
  }

  private void removeEndedStreams() {
    streams.removeIf(stream -> !stream.slices().hasNext() || !stream.context().isConnected());
  }

  private static Measurement measureResponse(
      MetadataSlices.Contents contents, List<Stream> excessStreams) {
    var slices = new MetadataSlices(contents);
    int sizeBytes = 0;
    while (slices.hasNext()) {
      sizeBytes = Math.addExact(sizeBytes, slices.next().length);
    }
    return new Measurement(sizeBytes, slices.getLeaderlessCount(), excessStreams);
  }

  /**
   * Returns how many of {@code selections}, from the first, may stay in memory beside {@code
   * image}.
   */
  static int countPermittedStreams(List<TopicSelection> selections, ClusterImage image) {
    Set<TopicImage> replacedTopics = new HashSet<>();
    long replacedPartitionCount = 0;
    for (int index = 0; index < selections.size(); index++) {
      for (TopicImage topic : selections.get(index).topics()) {
        if (!topic.equals(image.getTopic(topic.getId())) && replacedTopics.add(topic)) {
          replacedPartitionCount += topic.getPartitionCount();
        }
      }
      if (replacedPartitionCount > image.getPartitionCount()) {
        return index;
      }
    }
    return selections.size();
  }
}
