package io.towline.controller;

import io.towline.metadata.feature.Feature;
import io.towline.metadata.log.RecordFraming;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.raft.RaftNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Removes the unused bootstrap records of a controller that was formatted with a higher level of a
 * feature than its cluster has. Stock 3.9 and 4.0 would replay them as state.
 */
public final class BootstrapCleaner implements MetadataListener {
  private final RaftNode raft;
  private boolean isChecked;

  public BootstrapCleaner(RaftNode raft) {
    this.raft = raft;
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    if (isChecked || !update.image().features().isBootstrapped()) {
      return;
    }
    isChecked = true;
    boolean hasHigherLevel =
        RecordFraming.readBatches(raft.getBootstrapBatches()).stream()
            .anyMatch(record ->
                record instanceof FeatureLevelRecord feature
                    && !feature.name().equals(Feature.KRAFT.featureName())
                    && feature.featureLevel() > update.image().features().getLevel(feature.name()));
    if (hasHigherLevel) {
      try {
        raft.removeBootstrapBatches();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot rewrite the bootstrap snapshot", e);
      }
    }
  }
}
