/**
 * The records of the metadata log, the immutable cluster image that they build, and its snapshot
 * format.
 *
 * <p>Start at {@code ClusterImage}, {@code TopicImage} and {@code PartitionState}. Readers get
 * them, and each {@code MetadataDelta}, from a {@code MetadataView}. The other classes form these
 * groups:
 *
 * <ul>
 *   <li>Changes: {@code MetadataLoader} applies each batch of {@code MetadataRecord} with {@code
 *       ImageEditor} and {@code TopicEditor}.
 *   <li>Representation: {@code ColumnarImage} has a {@code TopicTable} of {@code ColumnarTopic},
 *       partitions in {@code PartitionChunk} arrays, and a {@code BrokerPartitionIndex}.
 *   <li>Formats: {@code MetadataBatches} and {@code MetadataSnapshots}.
 *   <li>Other contents: {@code BrokerRegistration}, {@code TopicConfig}, {@code BrokerConfigs},
 *       {@code SecurityImage} and {@code FeatureImage}.
 * </ul>
 *
 * <p>Thread: images and deltas are immutable and may be read on any thread.
 *
 * <p>Depends on: {@code raft}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.metadata;

import org.jspecify.annotations.NullMarked;
