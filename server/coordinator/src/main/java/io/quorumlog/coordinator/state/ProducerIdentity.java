package io.quorumlog.coordinator.state;

/** The producer id and epoch that one instance of a transactional producer holds. */
public record ProducerIdentity(long producerId, short epoch) {
  /** What InitProducerId states for a new instance, and answers with an error. */
  public static final ProducerIdentity NONE = new ProducerIdentity(-1, (short) -1);

  /** No producer gets the last epoch, so that a marker can always fence it. */
  public boolean isLastUsableEpoch() {
    return epoch >= Short.MAX_VALUE - 1;
  }

  public ProducerIdentity withNextEpoch() {
    return new ProducerIdentity(producerId, (short) (epoch + 1));
  }
}
