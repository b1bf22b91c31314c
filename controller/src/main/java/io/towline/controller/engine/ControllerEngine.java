package io.towline.controller.engine;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.Priority;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes operations against the newest state while this node leads, and completes them when their
 * records commit. It has no thread, clock or I/O: one thread calls it, with the time as an input.
 */
public final class ControllerEngine {
  /** The most operations that wait in one queue; further ones are refused. */
  static final int MAX_QUEUE_LENGTH = 20_000;

  private static final Logger LOG = LoggerFactory.getLogger(ControllerEngine.class);

  /** Above this, only urgent operations execute until the quorum has caught up. */
  private static final long MAX_UNCOMMITTED_BYTES = 64 << 20;

  /** Bounds the work of one poll, during which new requests and commits wait. */
  private static final int MAX_OPERATIONS_PER_POLL = 256;

  private static final int MAX_RECORDS_PER_POLL = 1_000;
  private static final int MAX_VISITS_PER_POLL = 5_000;

  private static final long STEP_DELAY_MS = 100;

  /** The longest waits of a step for lagging brokers. */
  private static final long MAX_MASS_FAILOVER_DELAY_MS = 100;

  private static final long MAX_MASS_SHRINK_DELAY_MS = 200;

  /** The longest interval between bulk operations while other work takes the whole thread. */
  private static final long MAX_BULK_INTERVAL_MS = 100;

  private static final int MAX_UNPACED_BROKER_COUNT = 100;
  private static final int BROKERS_PER_NO_OP_DELAY_MS = 20;

  private record QueuedOperation(Operation operation, Consumer<ChangeSet> step, long arrivalMs) {}

  private final ReplicatedLog log;
  private final PendingImageListener pendingImages;
  private final RandomGenerator random;
  private final long maxIdleMs;
  private final Config config;
  private final MetadataLimit metadataLimit;
  private final ArrayDeque<QueuedOperation> urgentQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> failoverQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> massFailoverQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> massShrinkQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> registrationQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> normalQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> completionQueue = new ArrayDeque<>();
  private final ArrayDeque<QueuedOperation> bulkQueue = new ArrayDeque<>();

  /** Steps that enter their queue at their {@code arrivalMs}. */
  private final ArrayDeque<QueuedOperation> delayedSteps = new ArrayDeque<>();

  private final DeposedWrites deposedWrites = new DeposedWrites();
  private final TaskSchedule schedule = new TaskSchedule();
  private final EngineStatistics statistics = new EngineStatistics();
  private Consumer<ChangeSet> writeListener = _ -> {};
  private @Nullable WritePipeline pipeline;

  /** Whether the last bulk batch has left completions for the next one. */
  private boolean hasCompletionBacklog;

  /** The {@link ChangeSet#recordVisits visits} since {@link #repeatWithinLimits} began. */
  private long visitCount;

  private long lastPollMs;
  private long bulkDeadlineMs = Long.MIN_VALUE;
  private @Nullable AdmissionControl admission;

  public ControllerEngine(
      Config config,
      ReplicatedLog log,
      PendingImageListener pendingImages,
      RandomGenerator random) {
    this.log = log;
    this.pendingImages = pendingImages;
    this.random = random;
    maxIdleMs = config.get(EngineSettings.MAX_IDLE_INTERVAL_MS);
    this.config = config;
    metadataLimit = new MetadataLimit(config);
  }

  public EngineStatistics getStatistics() {
    return statistics;
  }

  /** Returns the epoch in which this node is the active controller, or -1. */
  public int getActiveEpoch() {
    return pipeline == null ? -1 : pipeline.getEpoch();
  }

  /** See {@link ReplicatedLog#getMajoritySilenceMs}. */
  public long getMajoritySilenceMs() {
    return log.getMajoritySilenceMs();
  }

  /** Returns whether a {@link #poll} would only run timers. */
  public boolean isIdle() {
    for (Priority priority : Priority.values()) {
      if (!getQueue(priority).isEmpty()) {
        return false;
      }
    }
    return pipeline == null || !pipeline.needsNoOp();
  }

  /** Sets the receiver of each operation's written records, to which it must append none. */
  public void setWriteListener(Consumer<ChangeSet> listener) {
    writeListener = listener;
  }

  /** Runs a task of {@code taskFactory} every {@code periodMs} while this node is active. */
  public void scheduleTask(Supplier<Task> taskFactory, long periodMs) {
    schedule.add(taskFactory, periodMs);
  }

  /**
   * Starts to lead {@code epoch} from {@code image}, which includes the epoch's first record.
   *
   * @param activation appends the records that precede every request
   */
  public void activate(
      int epoch, MetadataImage image, Instants time, Consumer<ChangeSet> activation) {
    deactivate();
    var started =
        new WritePipeline(
            epoch, log, pendingImages, image, new CompressionPolicy(config), time.monotonicMs());
    ChangeSet changes = started.beginChanges(time, random);
    activation.accept(changes);
    started.write(changes, time);
    started.flush(time);
    schedule.restart(time.monotonicMs());
    lastPollMs = time.monotonicMs();
    admission = new AdmissionControl(config, log, started);
    pipeline = started;
  }

  /** Drops the uncommitted state, and leaves the unfinished operations to {@link DeposedWrites}. */
  public void deactivate() {
    WritePipeline deposed = pipeline;
    if (deposed == null) {
      return;
    }
    pipeline = null;
    getAdmission().close();
    var operations = new ArrayList<Operation>();
    for (Priority priority : Priority.values()) {
      getQueue(priority).forEach(queued -> operations.add(queued.operation()));
      getQueue(priority).clear();
    }
    delayedSteps.forEach(queued -> operations.add(queued.operation()));
    delayedSteps.clear();
    deposedWrites.addEpoch(deposed, operations);
  }

  /** Fails every unfinished operation before the process ends. */
  public void stop() {
    deactivate();
    deposedWrites.abandonWrites();
  }

  /** Queues {@code operation}, which arrived at {@code arrivalMs}, for a later {@link #poll}. */
  public void submit(Operation operation, long arrivalMs) {
    ArrayDeque<QueuedOperation> queue = getQueue(operation.getPriority());
    if (pipeline == null || !operation.acceptsEpoch(pipeline.getEpoch())) {
      DeposedWrites.failWithNotController(operation);
    } else if (queue.size() >= MAX_QUEUE_LENGTH) {
      failWithTimeout(
          operation, "The controller already has %d queued requests.".formatted(queue.size()));
    } else {
      queue.add(new QueuedOperation(operation, operation::execute, arrivalMs));
    }
  }

  /** Queues {@code task}, unless this node is not active. */
  public void submit(Task task) {
    submit(task, () -> {});
  }

  /**
   * Queues {@code task}; {@code endListener} runs when its last step has committed, or one fails.
   */
  public void submit(Task task, Runnable endListener) {
    submit(new TaskOperation(task, endListener), lastPollMs);
  }

  /** Handles the commit of a data batch of {@code epoch} that ends at {@code endOffset}. */
  public void handleBatchCommit(int epoch, long endOffset, long nowMs) {
    if (pipeline != null && pipeline.getEpoch() == epoch) {
      pipeline.handleBatchCommit(endOffset);
      getAdmission().recordCommit(nowMs, endOffset);
    } else {
      deposedWrites.handleBatchCommit(epoch, endOffset);
    }
  }

  /** Handles the proof that the uncommitted batches of {@code epoch} never commit. */
  public void handleBatchLoss(int epoch) {
    deposedWrites.handleBatchLoss(epoch);
  }

  /** Notes that an unfenced broker has applied the records below {@code appliedEndOffset}. */
  public void recordAppliedOffset(Broker broker, long appliedEndOffset) {
    getAdmission().recordHeartbeat(lastPollMs, broker.id(), appliedEndOffset);
    if (PeerCapabilities.getBrokerVersion(broker).isAtLeast(PeerVersion.RELEASE_0_4)) {
      log.recordObserverProgress(broker.id(), appliedEndOffset);
    }
  }

  /**
   * Executes a bounded amount of queued work and appends its records.
   *
   * @return the monotonic time of the next call, unless an operation or a commit arrives earlier
   */
  public long poll(Instants time) {
    long nextExpiryMs = deposedWrites.expireWrites(time.monotonicMs());
    WritePipeline active = pipeline;
    if (active == null) {
      return nextExpiryMs;
    }
    long nowMs = time.monotonicMs();
    lastPollMs = nowMs;
    getAdmission().updateWindows(nowMs);
    long nextTaskMs = Math.min(schedule.submitDueTasks(this, nowMs), queueDueSteps(nowMs));
    boolean hasSmallWork = executeSmallOperations(active, time);
    // Decided first, so that completions cannot take all the capacity from bulk operations.
    boolean admitsBulkBatch = !isQuorumBehind(active) && getAdmission().canAdmitBulkBatch();
    hasSmallWork |= executeUnbatchedCompletions(active, time);
    if (nowMs >= getNoOpDeadlineMs(active)) {
      ChangeSet changes = active.beginChanges(time, random);
      changes.append(new NoOpRecord());
      active.write(changes, time);
    }
    active.flush(time);
    // Each move returns as an ISR change, so bulk work would fill the queue of small changes.
    if (hasSmallWork && !bulkQueue.isEmpty() && nowMs < bulkDeadlineMs) {
      return nowMs;
    }
    if (admitsBulkBatch && appendBulkBatch(active, time)) {
      bulkDeadlineMs = nowMs + MAX_BULK_INTERVAL_MS;
      return nowMs;
    }
    if (hasSmallWork) {
      return nowMs;
    }
    // Nothing signals the observers' progress, so paced work polls for it.
    return bulkQueue.isEmpty()
            && massFailoverQueue.isEmpty()
            && massShrinkQueue.isEmpty()
            && normalQueue.isEmpty()
            && completionQueue.isEmpty()
            && !getAdmission().hasUnfetchedBulkBatch()
        ? Math.min(nextTaskMs, getNoOpDeadlineMs(active))
        : nowMs + 1;
  }

  /** Returns when the next delayed step is due. */
  private long queueDueSteps(long nowMs) {
    while (!delayedSteps.isEmpty() && delayedSteps.element().arrivalMs() <= nowMs) {
      QueuedOperation queued = delayedSteps.remove();
      getQueue(queued.operation().getPriority()).add(queued);
    }
    return delayedSteps.isEmpty() ? Long.MAX_VALUE : delayedSteps.element().arrivalMs();
  }

  private AdmissionControl getAdmission() {
    return requireNonNull(admission);
  }

  /** Returns whether more operations could execute at once. */
  private boolean executeSmallOperations(WritePipeline active, Instants time) {
    boolean hasRegistrations = executeFirst(active, registrationQueue, time);
    boolean hasUrgentWork =
        repeatWithinLimits(active, () -> executeFirst(active, urgentQueue, time));
    // One step a poll lets small changes pass while a whole zone is being fenced.
    boolean hasFailoverWork = !isQuorumBehind(active) && executeFirst(active, failoverQueue, time);
    if (hasUrgentWork) {
      return true;
    }
    hasFailoverWork |= !isQuorumBehind(active) && executeMassStep(active, time);
    return repeatWithinLimits(active, () -> executeNormalOperation(active, time))
        || hasFailoverWork
        || hasRegistrations;
  }

  /** Returns whether it executed a step. Every failed leader precedes any failed follower. */
  private boolean executeMassStep(WritePipeline active, Instants time) {
    long nowMs = time.monotonicMs();
    if (!massFailoverQueue.isEmpty()) {
      return (getAdmission().canAdmitMassFailover(nowMs)
              || nowMs - massFailoverQueue.element().arrivalMs() >= MAX_MASS_FAILOVER_DELAY_MS)
          && executeFirst(active, massFailoverQueue, time);
    }
    return !massShrinkQueue.isEmpty()
        && (getAdmission().canAdmitMassShrink(nowMs)
            || nowMs - massShrinkQueue.element().arrivalMs() >= MAX_MASS_SHRINK_DELAY_MS)
        && executeFirst(active, massShrinkQueue, time);
  }

  /** Runs {@code step} until it returns false, and returns whether a limit ended that earlier. */
  private boolean repeatWithinLimits(WritePipeline active, BooleanSupplier step) {
    visitCount = 0;
    long endOffsetLimit = active.getPendingEndOffset() + MAX_RECORDS_PER_POLL;
    for (int count = 0;
        count < MAX_OPERATIONS_PER_POLL
            && active.getPendingEndOffset() < endOffsetLimit
            && visitCount < MAX_VISITS_PER_POLL;
        count++) {
      if (!step.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code queue} had an operation. */
  private boolean executeFirst(
      WritePipeline active, ArrayDeque<QueuedOperation> queue, Instants time) {
    if (queue.isEmpty()) {
      return false;
    }
    executeOperation(active, queue.remove(), time);
    return true;
  }

  /** Returns whether one was waiting and the limiter admitted it. */
  private boolean executeNormalOperation(WritePipeline active, Instants time) {
    if (normalQueue.isEmpty() || isQuorumBehind(active) || !getAdmission().canAdmitSmallChange()) {
      return false;
    }
    long startBytes = active.getWrittenBytes();
    executeOperation(active, normalQueue.remove(), time);
    getAdmission()
        .addSmallChange(
            time.monotonicMs(),
            active.getPendingEndOffset(),
            active.getWrittenBytes() - startBytes);
    return true;
  }

  private static boolean isQuorumBehind(WritePipeline active) {
    return active.getUncommittedBytes() >= MAX_UNCOMMITTED_BYTES;
  }

  /**
   * Returns whether it executed any. A waiting completion blocks its broker's next ISR change, so
   * it waits for a bulk batch only if that makes it compress better, or saves slow brokers the
   * fixed cost of applying one more batch.
   */
  private boolean executeUnbatchedCompletions(WritePipeline active, Instants time) {
    if (completionQueue.isEmpty()
        || active.shouldCompress()
        || getAdmission().hasSlowBrokers(time.monotonicMs())
        || isQuorumBehind(active)
        || !getAdmission().canAdmitCompletions()) {
      return false;
    }
    long startBytes = active.getWrittenBytes();
    long startOffset = active.getPendingEndOffset();
    executeCompletions(active, time);
    getAdmission()
        .addCompletions(
            time.monotonicMs(),
            startOffset,
            active.getPendingEndOffset(),
            active.getWrittenBytes() - startBytes);
    return true;
  }

  private void executeCompletions(WritePipeline active, Instants time) {
    long endBytes = active.getWrittenBytes() + AdmissionControl.MIN_WINDOW_BYTES;
    while (!completionQueue.isEmpty() && active.getWrittenBytes() < endBytes) {
      executeOperation(active, completionQueue.remove(), time);
    }
    hasCompletionBacklog = !completionQueue.isEmpty();
  }

  /**
   * Each batch has a fixed cost on every broker. So completions wait until the brokers have the
   * previous batch, and many share the next one, unless that batch could not hold them all.
   */
  private boolean areCompletionsDue() {
    return !completionQueue.isEmpty()
        && !getAdmission().hasUnfetchedBulkBatch()
        && (hasCompletionBacklog || !getAdmission().hasUnappliedBulkBatch());
  }

  /**
   * Appends waiting completions and one bulk operation, and returns whether it admitted any.
   * Towline brokers apply a further batch cheaply, so there the operation passes the completions
   * once, and they execute while its client prepares the next request.
   */
  private boolean appendBulkBatch(WritePipeline active, Instants time) {
    if (bulkQueue.isEmpty() && !areCompletionsDue()) {
      return false;
    }
    long startBytes = active.getWrittenBytes();
    long startOffset = active.getPendingEndOffset();
    if (active.shouldCompress() && !bulkQueue.isEmpty() && !hasCompletionBacklog) {
      hasCompletionBacklog = !completionQueue.isEmpty();
    } else {
      executeCompletions(active, time);
    }
    executeFirst(active, bulkQueue, time);
    active.flush(time);
    getAdmission()
        .addBulkBatch(
            time.monotonicMs(),
            startOffset,
            active.getPendingEndOffset(),
            active.getWrittenBytes() - startBytes);
    return true;
  }

  private void executeOperation(WritePipeline active, QueuedOperation queued, Instants time) {
    Operation operation = queued.operation();
    long waitMs = Math.max(0, time.monotonicMs() - queued.arrivalMs());
    statistics.queueTimeMs.recordValue(waitMs);
    if (operation.getTimeoutMs() > 0 && waitMs > operation.getTimeoutMs()) {
      failWithTimeout(
          operation,
          "The request was queued for %d ms, longer than its timeout.".formatted(waitMs));
      return;
    }
    statistics.startedCount.increment();
    ChangeSet changes = active.beginChanges(time, random);
    try {
      long previousBytes = changes.getImage().estimateSizeBytes();
      queued.step().accept(changes);
      if (operation instanceof RequestOperation<?, ?> request) {
        request.checkGrowth(metadataLimit, previousBytes, changes);
      }
    } catch (ApiException e) {
      refuseOperation(active, operation, e);
      return;
    } catch (RuntimeException e) {
      // The changes are discarded whole, so no state is damaged. Halting would let one request
      // stop each controller in turn.
      LOG.error("Discarded the records of {}", operation, e);
      statistics.errorCount.increment();
      operation.fail(ErrorCode.UNKNOWN_SERVER_ERROR, "Internal error; see the controller's log.");
      return;
    }
    if (changes.getRecordCount() > 0) {
      try {
        operation.recordWrite(active.write(changes, time));
      } catch (ApiException e) {
        refuseOperation(active, operation, e);
        return;
      }
      writeListener.accept(changes);
    }
    visitCount += changes.getVisitCount();
    Consumer<ChangeSet> nextStep = changes.getNextStep();
    if (nextStep != null && changes.isNextStepDelayed() && delayedSteps.size() < MAX_QUEUE_LENGTH) {
      delayedSteps.add(
          new QueuedOperation(operation, nextStep, time.monotonicMs() + STEP_DELAY_MS));
    } else if (nextStep != null) {
      // A step that leaves work has used a poll's share. A completion has only changed its queue.
      visitCount += changes.isCompletion() ? 0 : MAX_VISITS_PER_POLL;
      getQueue(changes.isCompletion() ? Priority.COMPLETION : operation.getPriority())
          .add(new QueuedOperation(operation, nextStep, time.monotonicMs()));
    } else if (changes.getRecordCount() > 0 || changes.needsConfirmation()) {
      active.addWaiter(new WritePipeline.Waiter(operation, null));
    } else {
      operation.complete(active.getEpoch());
    }
  }

  /** A refusal depends on state like any other answer, so a deposed leader must not give it. */
  private static void refuseOperation(
      WritePipeline active, Operation operation, ApiException error) {
    if (error.error().isDenial()) {
      // An unauthorized client must not be able to make the controller write.
      operation.fail(error.error(), error.getMessage());
    } else {
      active.addWaiter(new WritePipeline.Waiter(operation, error));
    }
  }

  private void failWithTimeout(Operation operation, String message) {
    statistics.timedOutCount.increment();
    if (operation.getPriority() == Priority.URGENT) {
      statistics.timedOutUrgentCount.increment();
    }
    operation.fail(ErrorCode.REQUEST_TIMED_OUT, message);
  }

  /** Every commit goes to every broker, so reads in a large cluster wait to share a NoOp. */
  private long getNoOpDeadlineMs(WritePipeline active) {
    if (active.needsNoOp()) {
      return active.getLastAppendMs()
          + Math.max(0, active.getBrokerCount() - MAX_UNPACED_BROKER_COUNT)
              / BROKERS_PER_NO_OP_DELAY_MS;
    }
    return maxIdleMs == 0 ? Long.MAX_VALUE : active.getLastAppendMs() + maxIdleMs;
  }

  private ArrayDeque<QueuedOperation> getQueue(Priority priority) {
    return switch (priority) {
      case URGENT -> urgentQueue;
      case FAILOVER -> failoverQueue;
      case MASS_FAILOVER -> massFailoverQueue;
      case MASS_ISR_SHRINK -> massShrinkQueue;
      case REGISTRATION -> registrationQueue;
      case NORMAL -> normalQueue;
      case COMPLETION -> completionQueue;
      case BULK -> bulkQueue;
    };
  }
}
