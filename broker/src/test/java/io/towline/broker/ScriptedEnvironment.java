package io.towline.broker;

import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.metadata.MetadataImage;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A coordinator's environment on the clock of {@code link}. */
public final class ScriptedEnvironment implements CoordinatorEnvironment {
  private final ScriptedLink link;
  private MetadataImage image;

  public ScriptedEnvironment(ScriptedLink link, MetadataImage image) {
    this.link = link;
    this.image = image;
  }

  public void setImage(MetadataImage image) {
    this.image = image;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    link.schedule(task, delayMs);
  }

  @Override
  public long getNowMs() {
    return link.getNowMs();
  }

  @Override
  public long getControllerClockMs() {
    return getWallClockMs();
  }

  @Override
  public long getWallClockMs() {
    return link.getNowMs();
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
