package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.DynamicConfigs;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.RemoteLogs;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.Throttle;
import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.TopicNames;
import io.towline.network.Futures;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TimestampedOffset;
import io.towline.storage.remote.RemoteStoreSettings;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles a broker's tiered storage, and schedules its background work. It owns no thread, socket
 * or clock.
 */
public final class TieredStorage implements RemoteLogs {
  private static final Logger LOG = LoggerFactory.getLogger(TieredStorage.class);
  private static final long MAX_DEFAULT_CACHE_BYTES = 1 << 30;
  private static final int HEAP_DIVISOR = 8;
  private static final int INDEX_CACHE_DIVISOR = 4;

  private final Config config;
  private final DynamicConfigs configs;
  private final Replicas replicas;
  private final LocalBroker broker;
  private final TieredEnvironment environment;
  private final Runnable topicCreator;
  private final MetadataTopic metadata;
  private final SegmentReader reader;
  private final RemoteProducers producers;
  private final SegmentUploader uploader;
  private final SegmentDeleter deleter;
  private final TieredRetention retention;
  private final FollowerRebuild rebuild;
  private final PartitionTasks tasks;
  private final Throttle copyThrottle;
  private final Throttle fetchThrottle;

  public TieredStorage(
      Config config,
      DataPlane plane,
      TieredEnvironment environment,
      RandomGenerator random,
      Consumer<CreateTopicsRequest.Topic> topicCreator) {
    TieredSettings.requireTopicBasedMetadata(config);
    this.config = config;
    this.environment = environment;
    configs = new DynamicConfigs(config);
    replicas = plane.getReplicas();
    broker = replicas.getBroker();
    CreateTopicsRequest.Topic metadataTopic = TieredSettings.describeMetadataTopic(config);
    this.topicCreator = () -> topicCreator.accept(metadataTopic);
    Scheduler scheduler = environment.scheduler();
    var requests = new LeaderRequests(broker, plane.getPeers());
    long cacheBytes =
        config
            .find(TieredSettings.CACHE_BYTES)
            .orElseGet(() ->
                Math.min(MAX_DEFAULT_CACHE_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR));
    // The records would otherwise evict the indexes by which they are found.
    var indexCache = new ObjectCache(cacheBytes / INDEX_CACHE_DIVISOR, scheduler);
    copyThrottle = new Throttle(scheduler);
    fetchThrottle = new Throttle(scheduler);
    metadata = new MetadataTopic(broker, requests, scheduler);
    reader =
        new SegmentReader(
            environment,
            cacheBytes - cacheBytes / INDEX_CACHE_DIVISOR,
            indexCache,
            config.get(TieredSettings.CHUNK_BYTES));
    producers =
        new RemoteProducers(environment.store(), reader, indexCache, environment.diskExecutor());
    uploader =
        new SegmentUploader(
            config,
            broker,
            environment,
            metadata,
            reader,
            producers,
            copyThrottle,
            () -> Uuid.generate(random));
    retention =
        new TieredRetention(replicas, requests, metadata, producers, environment.diskExecutor());
    deleter = new SegmentDeleter(config, broker, environment, metadata, retention);
    rebuild = new FollowerRebuild(broker, requests, metadata, producers);
    tasks =
        new PartitionTasks(
            scheduler,
            config.get(RemoteStoreSettings.COPIER_THREAD_COUNT),
            this::maintainPartition);
  }

  public void start() {
    environment
        .scheduler()
        .repeat(this::queuePartitions, config.get(TieredSettings.TASK_INTERVAL_MS));
  }

  /** Applies the quotas in {@code image}, which the replicas have. */
  public void applyMetadata(MetadataImage image) {
    copyThrottle.setRate(configs.get(image, TieredSettings.COPY_BYTES_PER_SECOND));
    fetchThrottle.setRate(configs.get(image, TieredSettings.FETCH_BYTES_PER_SECOND));
  }

  @Override
  public CompletableFuture<Range> loadRange(
      PartitionLog log, long offset, long maxOffset, int maxBytes, boolean readsCommitted) {
    return findView(log, view -> view.findSpan(offset).isPresent())
        .thenCompose(view -> {
          SegmentCatalog.Span span = view.requireSpan(offset);
          return reader
              .loadRange(
                  span,
                  offset,
                  maxOffset,
                  maxBytes,
                  () ->
                      span.endOffset() < log.getStartOffset()
                          ? view.findSpan(span.endOffset())
                          : Optional.empty())
              .thenCompose(range ->
                  readsCommitted && range.batches().hasTransactions()
                      ? readAborts(view, log, span).thenApply(range::withAborted)
                      : completedFuture(range));
        })
        .whenComplete((_, failure) -> {
          if (failure != null
              && Futures.unwrapFailure(failure) instanceof UncheckedIOException missing) {
            LOG.error("Cannot read {}: {}", log.getDirectory(), missing.getMessage());
          }
        })
        .thenApply(Function.identity());
  }

  @Override
  public Throttle getFetchThrottle() {
    return fetchThrottle;
  }

  @Override
  public CompletableFuture<Optional<TimestampedOffset>> findByTimestamp(
      PartitionLog log, long timestamp, long endOffset) {
    return findView(log, view -> view.findSpan(endOffset - 1).isPresent())
        .thenComposeAsync(
            view ->
                new RemoteTimestampSearch(reader, view, environment.scheduler(), timestamp)
                    .findRecord(endOffset),
            environment.scheduler());
  }

  @Override
  public CompletableFuture<Long> findTieredEnd(PartitionLog log) {
    return broker.getImage().getTopic(TopicNames.REMOTE_LOG_METADATA) == null
        ? completedFuture(log.getStartOffset())
        : metadata
            .readCatalog(MetadataTopic.getId(log))
            .thenApply(catalog -> catalog.findTieredEnd(log));
  }

  @Override
  public void rebuildFollower(PartitionId id, int leaderId, int leaderEpoch) {
    environment
        .scheduler()
        .execute(() -> {
          PartitionReplica replica = replicas.find(id);
          if (replica != null) {
            rebuild.startRebuild(replica, leaderId, leaderEpoch);
          }
        });
  }

  private CompletableFuture<AbortedTransactions> readAborts(
      RemoteView view, PartitionLog log, SegmentCatalog.Span span) {
    // A marker may be in any later segment, and the catalog of a new replica may lag behind its
    // log.
    return view.findSpan(log.getStartOffset() - 1).isPresent()
        ? producers.readAborts(view, log, span)
        : findView(log, _ -> false)
            .thenCompose(current -> producers.readAborts(current, log, span));
  }

  /** Reads the metadata first, unless the present catalog {@code isSufficient}. */
  private CompletableFuture<RemoteView> findView(
      PartitionLog log, Predicate<RemoteView> isSufficient) {
    SegmentCatalog catalog = metadata.findCatalog(MetadataTopic.getId(log));
    RemoteView view = catalog == null ? null : RemoteView.of(catalog, log);
    return view != null && isSufficient.test(view)
        ? completedFuture(view)
        : metadata
            .readCatalog(MetadataTopic.getId(log))
            .thenApply(current -> RemoteView.of(current, log));
  }

  private static boolean usesStore(@Nullable PartitionReplica replica) {
    return replica != null
        && (replica.getPolicy().tiered().isEnabled()
            || replica.getPolicy().tiered().deletesRemoteRecords()
            || replica.getLog().getLogStartOffset() < replica.getLog().getStartOffset());
  }

  private void queuePartitions() {
    List<PartitionReplica> tiered =
        replicas.getAll().stream().filter(TieredStorage::usesStore).toList();
    if (broker.getImage().getTopic(TopicNames.REMOTE_LOG_METADATA) == null) {
      if (tiered.stream().anyMatch(replica -> replica.getPolicy().tiered().isEnabled())) {
        topicCreator.run();
      }
      return;
    }
    tiered.forEach(replica -> metadata.addCatalog(replica.getId()));
    var deletedIds = new ArrayList<PartitionId>();
    metadata.refreshCatalogs(
        id -> usesStore(replicas.find(id)) || tasks.isRunning(id), deletedIds::add);
    tiered.forEach(replica -> tasks.addPartition(replica.getId()));
    deletedIds.forEach(tasks::addPartition);
  }

  /** Returns whether the partition has more work now. */
  private CompletableFuture<Boolean> maintainPartition(PartitionId id) {
    PartitionReplica replica = replicas.find(id);
    if (broker.isStopping()) {
      return completedFuture(false);
    }
    if (replica == null) {
      return metadata
          .readCatalog(id)
          .thenCompose(catalog ->
              deleter
                  .deleteTopicSegments(id, catalog)
                  .thenCompose(hasMore ->
                      hasMore ? completedFuture(true) : deleter.repeatDeletions(catalog)));
    }
    // An idle partition costs no request. A new leader that misses an upload only repeats it.
    return findView(replica.getLog(), _ -> true)
        .thenComposeAsync(
            view -> {
              SegmentCatalog catalog = view.catalog();
              retention.expireRemotePrefix(replica, catalog);
              // A failure of one step delays no other, and is reported at the end.
              var steps = new ArrayList<CompletableFuture<Boolean>>();
              List<Supplier<CompletableFuture<Boolean>>> actions =
                  List.of(
                      () -> uploader.uploadNext(replica, catalog),
                      () -> retention.deleteLocalCopies(replica, catalog).thenApply(_ -> false),
                      () -> deleter.withdrawNestedCopies(replica, catalog),
                      () -> deleter.deleteObsolete(replica, catalog),
                      () ->
                          replica.isLeader()
                              ? deleter.repeatDeletions(catalog)
                              : completedFuture(false));
              return AsyncLoop.forEach(
                      actions,
                      action -> {
                        steps.add(completedFuture(action).thenCompose(Supplier::get));
                        return steps.getLast().exceptionally(_ -> false);
                      },
                      environment.scheduler())
                  .thenApply(_ ->
                      steps.getFirst().getNow(false)
                          || steps.stream().map(CompletableFuture::join).toList().contains(true));
            },
            environment.scheduler());
  }
}
