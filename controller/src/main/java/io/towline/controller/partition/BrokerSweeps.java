package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.CoalescedTask;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionEntry;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntPredicate;

/**
 * Schedules the partition changes of failed brokers. One broker is handled in one step. Brokers
 * that fail together share two passes in topic order and in bounded steps: the first replaces them
 * as leaders, and the second as followers. See journal/decisions/controller/zone-failures.md.
 */
public final class BrokerSweeps {
  /** The changes of one kind of failure. Each method may be repeated without effect. */
  public interface Visitor {
    boolean isFailed(MetadataView image, int brokerId);

    /** Changes {@code entry} for every ISR member that {@link #isFailed}. */
    void visitPartition(ChangeSet changes, PartitionEntry entry);

    /** Makes all changes for a broker that takes no part in the passes. */
    void handleBroker(ChangeSet changes, int brokerId);

    /** Follows the passes, during which other operations may have changed visited partitions. */
    default void finishBroker(ChangeSet changes, int brokerId) {}
  }

  private static final int MAX_RECORDS_PER_STEP = 3_600;
  private static final int MAX_VISITS_PER_STEP = 20_000;

  /** This many brokers that fail during the passes do not wait for them. */
  private static final int MAX_OVERTAKING_BROKER_COUNT = 4;

  /** One pass at a time. The brokers that arrive meanwhile share the next one. */
  private final class Pass {
    final IntSet waitingIds = new IntLinkedOpenHashSet();
    private final boolean isForLeaders;
    private int[] runningIds = {};
    private long[] keys = LongArrays.EMPTY_ARRAY;
    private int position;

    Pass(boolean isForLeaders) {
      this.isForLeaders = isForLeaders;
    }

    boolean hasWork() {
      return runningIds.length > 0 || !waitingIds.isEmpty();
    }

    /** Adds the brokers of the pass to {@code completedIds} if this step ends it. */
    void runStep(ChangeSet changes, IntSet completedIds) {
      if (runningIds.length == 0) {
        runningIds = waitingIds.toIntArray();
        waitingIds.clear();
        keys = changes.getImage().listPartitionKeys(runningIds);
      }
      MetadataView image = changes.getImage();
      IntPredicate isFailed = brokerId -> visitor.isFailed(image, brokerId);
      int endPosition = Math.min(keys.length, position + MAX_VISITS_PER_STEP);
      while (position < endPosition && changes.getRecordCount() < MAX_RECORDS_PER_STEP) {
        long key = keys[position++];
        if (isForLeaders ? image.hasLeader(key, isFailed) : image.hasIsrMember(key, isFailed)) {
          visitor.visitPartition(changes, requireNonNull(image.findEntry(key)));
        }
      }
      if (position == keys.length) {
        completedIds.addAll(new IntLinkedOpenHashSet(runningIds));
        stopRunning();
      }
    }

    void stopRunning() {
      runningIds = new int[0];
      keys = LongArrays.EMPTY_ARRAY;
      position = 0;
    }
  }

  private final Visitor visitor;
  private final CoalescedTask dispatchTask;
  private final CoalescedTask leaderTask;
  private final CoalescedTask followerTask;
  private final IntLinkedOpenHashSet addedIds = new IntLinkedOpenHashSet();
  private final Pass leaders = new Pass(true);
  private final Pass followers = new Pass(false);
  private final IntLinkedOpenHashSet sweptIds = new IntLinkedOpenHashSet();

  public BrokerSweeps(ControllerEngine engine, String name, Visitor visitor) {
    this.visitor = visitor;
    dispatchTask = new CoalescedTask(engine, name, Priority.FAILOVER, this::dispatchBrokers);
    leaderTask = new CoalescedTask(engine, name, Priority.MASS_FAILOVER, this::runLeaderStep);
    followerTask = new CoalescedTask(engine, name, Priority.MASS_ISR_SHRINK, this::runFollowerStep);
  }

  public void addFailedBroker(int brokerId) {
    addedIds.add(brokerId);
  }

  /** Adds a broker that others are about to follow, so that it takes part in the passes. */
  public void addGroupMember(int brokerId) {
    leaders.waitingIds.add(brokerId);
  }

  /** Schedules a visit of each partition of {@code brokerId}, after all failed leaders. */
  public void addSweep(int brokerId) {
    followers.waitingIds.add(brokerId);
  }

  /** Queues the tasks that have work. A periodic call also restarts one that was refused. */
  public void submitTasks() {
    if (!addedIds.isEmpty()) {
      dispatchTask.submit();
    }
    if (leaders.hasWork()) {
      leaderTask.submit();
    }
    if (hasFollowerWork()) {
      followerTask.submit();
    }
  }

  public void clear() {
    addedIds.clear();
    sweptIds.clear();
    for (Pass pass : new Pass[] {leaders, followers}) {
      pass.waitingIds.clear();
      pass.stopRunning();
    }
  }

  public boolean isSweeping() {
    return leaders.hasWork() || hasFollowerWork();
  }

  /** Returns whether failed leaders wait for a pass. */
  public boolean isReplacingLeaders() {
    return leaders.hasWork();
  }

  /** Replaces a failed leader of {@code entry} ahead of the pass. */
  public void expeditePartition(ChangeSet changes, PartitionEntry entry) {
    if (visitor.isFailed(changes.getImage(), entry.partition().leader())) {
      visitor.visitPartition(changes, entry);
    }
  }

  private boolean hasFollowerWork() {
    return followers.hasWork() || !sweptIds.isEmpty();
  }

  private boolean dispatchBrokers(ChangeSet changes) {
    if (addedIds.size() > (isSweeping() ? MAX_OVERTAKING_BROKER_COUNT : 1)) {
      leaders.waitingIds.addAll(addedIds);
      addedIds.clear();
      leaderTask.submit();
    } else if (!addedIds.isEmpty()) {
      visitor.handleBroker(changes, addedIds.removeFirstInt());
    }
    return !addedIds.isEmpty();
  }

  private boolean runLeaderStep(ChangeSet changes) {
    if (leaders.hasWork()) {
      leaders.runStep(changes, followers.waitingIds);
    }
    if (hasFollowerWork()) {
      followerTask.submit();
    }
    return leaders.hasWork();
  }

  private boolean runFollowerStep(ChangeSet changes) {
    if (!sweptIds.isEmpty()) {
      // Each batch of fences makes every broker derive its relays again.
      int visitCount = 0;
      while (!sweptIds.isEmpty()
          && visitCount < MAX_VISITS_PER_STEP
          && changes.getRecordCount() < MAX_RECORDS_PER_STEP) {
        int brokerId = sweptIds.removeFirstInt();
        visitor.finishBroker(changes, brokerId);
        visitCount += changes.getImage().countPartitionsOfBroker(brokerId);
      }
    } else if (followers.hasWork()) {
      followers.runStep(changes, sweptIds);
    }
    return hasFollowerWork();
  }
}
