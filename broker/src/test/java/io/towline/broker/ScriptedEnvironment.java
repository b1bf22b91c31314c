package io.towline.broker;

import io.towline.config.concurrent.ForwardingScheduler;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.RemoteClocks;
import io.towline.metadata.MetadataImage;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A coordinator's environment on the clock of {@code link}. */
public final class ScriptedEnvironment implements CoordinatorEnvironment, ForwardingScheduler {
  private final ScriptedLink link;
  private final MetadataImage image;

  public ScriptedEnvironment(ScriptedLink link, MetadataImage image) {
    this.link = link;
    this.image = image;
  }

  @Override
  public RemoteClocks getRemoteClocks() {
    return () -> getWallClockMs();
  }

  @Override
  public Scheduler scheduler() {
    return link;
  }

  @Override
  public RandomGenerator getRandom() {
    return new SplittableRandom(1);
  }

  @Override
  public MetadataImage getMetadata() {
    return image;
  }
}
