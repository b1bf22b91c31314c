package io.towline.broker.share;

import io.towline.broker.partition.DiskExecutor;
import io.towline.broker.partition.Replicas;
import io.towline.broker.sharestate.ShareStateAccess;
import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.EffectiveConfigs;

/** What all share partitions and sessions of a broker use. Confined to {@code scheduler}. */
final class ShareContext {
  final Scheduler scheduler;
  final DiskExecutor diskExecutor;
  final Replicas replicas;
  final ShareStateAccess states;
  final MemoryPool pool;
  final ReadAheadPool readAheadPool;
  final EffectiveConfigs configs;
  final FormerLogs formerLogs;
  private long sequence;

  ShareContext(
      Config config,
      Scheduler scheduler,
      DiskExecutor diskExecutor,
      Replicas replicas,
      ShareStateAccess states,
      ResourceBudget resources) {
    this.scheduler = scheduler;
    this.diskExecutor = diskExecutor;
    this.replicas = replicas;
    this.states = states;
    pool = resources.getPool(MemoryOwner.GROUP_STATE);
    readAheadPool = new ReadAheadPool(resources.getPool(MemoryOwner.SHARE_READ_AHEAD), scheduler);
    formerLogs = new FormerLogs(replicas.getBroker().getId());
    configs = new EffectiveConfigs(config);
  }

  /** Returns a number above all earlier ones, to order requests and coordinator round trips. */
  long takeSequence() {
    return ++sequence;
  }

  MetadataImage getImage() {
    return replicas.getBroker().getImage();
  }

  SharePolicy resolvePolicy(String groupId) {
    return SharePolicy.resolve(configs, getImage(), groupId);
  }
}
