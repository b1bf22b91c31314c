package io.towline.broker.metadata;

import io.towline.broker.ScriptedLink;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.replication.Peers;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.RequestSender;
import io.towline.node.follower.MetadataUpdate;
import java.net.InetSocketAddress;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The {@link TopicNameCheck} of broker 1. Its requests to peers appear in {@link #link}. */
public final class NameCheckFixture implements Peers {
  public final ScriptedLink link = new ScriptedLink();
  public final TopicNameCheck nameCheck;

  /** The result of each quorum query. */
  public long quorumOffset = MetadataReadIndex.UNKNOWN_OFFSET;

  /** How long each quorum query stays pending. */
  long queryDelayMs;

  public int queryCount;
  private final MetadataApplier applier = new MetadataApplier(Runnable::run);

  public NameCheckFixture(MetadataImage image) {
    setImage(image);
    nameCheck =
        new TopicNameCheck(
            link,
            applier.getReceivedImage(),
            new MetadataReadIndex(link, this::queryQuorum),
            new PeerMetadata(
                1, this, applier.getReceivedImage()::getImage, new SplittableRandom(1)));
  }

  void setImage(MetadataImage image) {
    applier.handleUpdate(new MetadataUpdate(image, 0, true));
  }

  @Override
  public Scheduler getScheduler(int brokerId) {
    return link;
  }

  @Override
  public RequestSender connect(Broker broker) {
    return link.connect(InetSocketAddress.createUnresolved("localhost", 9092), "coordinator");
  }

  private CompletableFuture<Long> queryQuorum() {
    queryCount++;
    long offset = quorumOffset;
    if (queryDelayMs == 0) {
      return CompletableFuture.completedFuture(offset);
    }
    var result = new CompletableFuture<Long>();
    link.schedule(() -> result.complete(offset), queryDelayMs);
    return result;
  }
}
