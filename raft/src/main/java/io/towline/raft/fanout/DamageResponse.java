package io.towline.raft.fanout;

import io.towline.raft.core.model.QuorumView;
import io.towline.storage.segment.CorruptLogException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes other nodes independent of a damaged file of the running leader, whose state in memory is
 * intact.
 */
final class DamageResponse {
  private static final Logger LOG = LoggerFactory.getLogger(DamageResponse.class);

  private final Supplier<QuorumView> views;
  private final FanOut.VoterPath voterPath;
  private final Runnable snapshotRequester;

  DamageResponse(
      Supplier<QuorumView> views, FanOut.VoterPath voterPath, Runnable snapshotRequester) {
    this.views = views;
    this.voterPath = voterPath;
    this.snapshotRequester = snapshotRequester;
  }

  /** Asks for a new snapshot, and hands the leadership over if there is another voter. */
  void handleDamage(CorruptLogException damage) {
    LOG.error(
        "The metadata directory is damaged: {}. See docs/operations/recovery.md.",
        damage.getMessage());
    snapshotRequester.run();
    QuorumView view = views.get();
    if (view.voterSet().size() > 1) {
      voterPath.resign(view.epoch());
    }
  }
}
