package io.towline.metadata;

/**
 * The cluster's metadata at one offset. An image never changes, so any thread may read it once it
 * is safely published. Successive images share everything that did not change between them.
 */
public final class MetadataImage extends MetadataView {
  public static final MetadataImage EMPTY = new MetadataImage(PartitionIndexes.ALL_BROKERS);

  private MetadataImage(int localBrokerId) {
    super(new TopicTable(localBrokerId));
  }

  MetadataImage(MetadataView source, long endOffset) {
    super(source.freezeTopics());
    copyComponents(source);
    this.endOffset = endOffset;
  }

  /**
   * Returns an empty image whose successors index only the replicas of {@code brokerId}. They are
   * cheaper to build, but scan all partitions to list those of another broker or of a condition.
   */
  public static MetadataImage createForBroker(int brokerId) {
    return new MetadataImage(brokerId);
  }

  /** Returns a builder that starts from this image, in constant time. */
  public MetadataImageBuilder toBuilder() {
    return new MetadataImageBuilder(this);
  }

  /** Returns the same state at another offset, as after a control batch. */
  public MetadataImage withEndOffset(long nextEndOffset) {
    return nextEndOffset == endOffset ? this : new MetadataImage(this, nextEndOffset);
  }

  /**
   * Returns the latest state outside a transaction, which is the only one that may be published.
   */
  public MetadataImage getStableImage() {
    return transactionStart == null ? this : transactionStart;
  }

  @Override
  TopicTable freezeTopics() {
    return topicTable;
  }
}
