package io.quorumlog.replication.manager;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.RemoteStorageConfig;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.storage.RetentionSource;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Answers from the topic settings of one immutable {@code image}. */
record ImageRetentionSource(ClusterImage image) implements RetentionSource {
  @Override
  public @Nullable Retention findRetention(UUID topicId) {
    TopicImage topic = image.getTopic(topicId);
    if (topic == null) {
      return null;
    }
    TopicConfig config = topic.getConfig();
    // The group coordinator deletes its log up to each of its checkpoints.
    boolean isSizeLimited =
        topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
            || (config.deletionEnabled() && config.retentionBytes() >= 0);
    RemoteStorageConfig remote = config.remote();
    // Whole objects leave the disk, so the lifetime of their records depends on the traffic too.
    isSizeLimited |=
        remote.isOffloading()
            && (remote.localRetentionMillis() >= 0 || remote.localRetentionBytes() >= 0);
    return new Retention(
        config.deletionEnabled() ? config.retentionMillis() : -1,
        isSizeLimited,
        config.compactionEnabled());
  }
}
