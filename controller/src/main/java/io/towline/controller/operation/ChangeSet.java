package io.towline.controller.operation;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.MetadataView;
import io.towline.protocol.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The records of one operation, and the state that they lead to. Each record passes the strict
 * replay as it is appended. If the operation throws, nothing of it remains.
 */
public final class ChangeSet {
  /** The most records in one batch, and therefore in one atomic operation. */
  public static final int MAX_ATOMIC_RECORD_COUNT = 10_000;

  private final MetadataImageBuilder builder;
  private final MetadataImage committedImage;
  private final Instants time;
  private final RandomGenerator random;
  private final List<MetadataRecord> records = new ArrayList<>();
  private long visitCount;
  private boolean isAtomic = true;
  private boolean isCompletion;
  private boolean isNextStepDelayed;
  private boolean needsConfirmation = true;
  private @Nullable Consumer<ChangeSet> nextStep;

  public ChangeSet(
      MetadataImage pendingImage,
      MetadataImage committedImage,
      Instants time,
      RandomGenerator random) {
    this.builder = pendingImage.toBuilder();
    this.committedImage = committedImage;
    this.time = time;
    this.random = random;
  }

  /** Returns a live view of the newest state, which includes every record appended so far. */
  public MetadataView getImage() {
    return builder;
  }

  public MetadataImage getCommittedImage() {
    return committedImage;
  }

  public long getMonotonicMs() {
    return time.monotonicMs();
  }

  public long getWallClockMs() {
    return time.wallClockMs();
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public void append(MetadataRecord record) {
    builder.apply(record);
    records.add(record);
  }

  /** Counts work on partitions that get no record, so that the engine ends its poll earlier. */
  public void recordVisits(int partitionCount) {
    visitCount += partitionCount;
  }

  public long getVisitCount() {
    return visitCount;
  }

  /** Drops the records appended so far, for a validate-only request. None may follow. */
  public void discardRecords() {
    records.clear();
  }

  /** Lets the records span batches. Any prefix of them may then be all that commits. */
  public void allowSplit() {
    isAtomic = false;
  }

  /**
   * Lets the operation complete at once if it has no records. Only for results that would still be
   * right if this node had been deposed.
   */
  public void skipConfirmation() {
    needsConfirmation = false;
  }

  /**
   * Queues {@code step} as the continuation of this operation, behind whatever has arrived
   * meanwhile. The operation completes when its last step has committed.
   */
  public void continueWith(Consumer<ChangeSet> step) {
    nextStep = step;
  }

  /** Like {@link #continueWith}, but {@code step} waits as a {@link Priority#COMPLETION}. */
  public void continueAsCompletion(Consumer<ChangeSet> step) {
    nextStep = step;
    isCompletion = true;
  }

  /** Like {@link #continueWith}, but after a short delay, for a step that polls. */
  public void continueAfterDelay(Consumer<ChangeSet> step) {
    nextStep = step;
    isNextStepDelayed = true;
  }

  /** Delays the next step of a task, which is polling. */
  public void delayNextStep() {
    isNextStepDelayed = true;
  }

  public boolean isNextStepDelayed() {
    return isNextStepDelayed;
  }

  public boolean isCompletion() {
    return isCompletion;
  }

  public @Nullable Consumer<ChangeSet> getNextStep() {
    return nextStep;
  }

  public List<MetadataRecord> getRecords() {
    return Collections.unmodifiableList(records);
  }

  public int getRecordCount() {
    return records.size();
  }

  public boolean isAtomic() {
    return isAtomic;
  }

  public boolean needsConfirmation() {
    return needsConfirmation;
  }

  /** Returns the state after the records. */
  public MetadataImage buildImage() {
    return builder.build();
  }
}
