package io.towline.controller;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.log.RecordFraming;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import io.towline.raft.RaftNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Removes the unused bootstrap records of a controller that was formatted with a higher feature
 * level than its cluster has, or with another user. Stock 3.9 and 4.0 would replay them as state.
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
    if (RecordFraming.readBatches(raft.getBootstrapBatches()).stream()
        .anyMatch(record -> addsState(record, update.image()))) {
      try {
        raft.removeBootstrapBatches();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot rewrite the bootstrap snapshot", e);
      }
    }
  }

  /** Returns whether {@code image} may lack a later record that replaces {@code record}. */
  private static boolean addsState(MetadataRecord record, MetadataImage image) {
    return switch (record) {
      case FeatureLevelRecord feature ->
          !feature.name().equals(Feature.KRAFT.featureName())
              && feature.featureLevel() > image.features().getLevel(feature.name());
      case UserScramCredentialRecord user ->
          image.credentials().getScramCredential(user.name(), user.mechanism()) == null;
      default -> false;
    };
  }
}
