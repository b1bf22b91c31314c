package io.towline.controller.topic;

import io.towline.controller.cluster.BrokerSessions;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps a deleted topic's name from being reused while a broker could still take it for the deleted
 * topic. Requests name topics, so that broker would acknowledge records into the deleted topic,
 * return its offsets, or send transaction markers to it.
 *
 * <p>A name is reusable once the deletion has been applied by every unfenced broker, and by one
 * member of each ISR of the deleted topic and of the coordinators' topics. A fenced leader may
 * still run, but commits nothing without that member. A broker that {@link
 * BrokerSessions#hasStopped has stopped} counts as having applied it. No broker is unfenced before
 * it has applied the deletions of the reusable names.
 *
 * <p>The deletion does not stop a coordinator's followers. So if a fenced broker lacks it, the
 * unfenced brokers and the members of the coordinators' ISRs must have applied that fencing too.
 *
 * <p>See journal/decisions/controller/name-reuse-barrier.md.
 */
public final class NameReuseBarrier {
  /** The period of {@link #createCleanupTask}. */
  public static final long CLEANUP_INTERVAL_MS = 1_000;

  private static final int MAX_VISITS_PER_STEP = 500;

  /** A step takes no further tombstone after this many characters of ISRs. */
  private static final int MAX_VALUE_LENGTH_PER_STEP = 100_000;

  /** The required offset of a deletion or fencing that has not committed. */
  private static final long UNCOMMITTED = Long.MAX_VALUE;

  /**
   * Brokers of which one must still apply a deletion.
   *
   * @param hasLease whether one of them sends heartbeats, so that a wait can succeed
   */
  record Blocker(List<Integer> brokerIds, boolean hasLease) {}

  private final BrokerSessions sessions;

  /**
   * A committed offset at or after each deletion. The log does not store it, because a control
   * batch can shift a record's offset until it commits.
   */
  private final Map<TopicTombstone, Long> requiredOffsets = new HashMap<>();

  /** By the id of a fenced broker, a committed offset at or after its fencing. */
  private final Map<Integer, Long> fencingOffsets = new HashMap<>();

  /** The names that the current pass of the cleanup has yet to visit. */
  private Iterator<String> unvisitedNames = Collections.emptyIterator();

  private boolean mayHaveTombstones;

  public NameReuseBarrier(BrokerSessions sessions) {
    this.sessions = sessions;
  }

  public static boolean hasTombstone(MetadataView image, String name) {
    return TopicTombstone.findByName(image, name) != null;
  }

  /** Begins a term as the active controller. */
  public void activate() {
    requiredOffsets.clear();
    fencingOffsets.clear();
    unvisitedNames = Collections.emptyIterator();
    mayHaveTombstones = true;
  }

  /** Removes the tombstones of reusable names, and of those that a stock controller has reused. */
  public Task createCleanupTask() {
    return new Task("remove topic tombstones", Priority.NORMAL, this::removeTombstones);
  }

  /** Appends the tombstone of {@code topic}, which must precede its RemoveTopicRecord. */
  void appendTombstone(ChangeSet changes, Topic topic) {
    TopicTombstone previous = TopicTombstone.findByName(changes.getImage(), topic.name());
    if (previous != null) {
      requiredOffsets.remove(previous);
    }
    changes.append(TopicTombstone.fromTopic(topic).createRecord());
    mayHaveTombstones = true;
  }

  /** Returns the blocker of each of {@code names} that is not reusable yet. */
  Map<String, Blocker> findBlockers(ChangeSet changes, Stream<String> names) {
    MetadataView image = changes.getImage();
    List<TopicTombstone> tombstones =
        names
            .filter(name -> image.getTopic(name) == null)
            .flatMap(name -> Stream.ofNullable(TopicTombstone.findByName(image, name)))
            .toList();
    if (tombstones.isEmpty()) {
      return Map.of();
    }
    List<List<Integer>> slowestGroup =
        listCommonGroups(image, changes.getMonotonicMs()).stream()
            .min(Comparator.comparingLong(this::getHighestOffset))
            .stream()
            .toList();
    updateFencingOffsets(image, changes.getCommittedImage());
    var commonOffsets = new HashMap<Long, Long>();
    var blockers = new HashMap<String, Blocker>();
    for (TopicTombstone tombstone : tombstones) {
      long requiredOffset = getRequiredOffset(changes.getCommittedImage(), tombstone);
      long commonOffset = commonOffsets.computeIfAbsent(requiredOffset, this::getCommonOffset);
      Stream.concat(
              slowestGroup.stream().filter(brokerIds -> getHighestOffset(brokerIds) < commonOffset),
              tombstone.parseIsrs(image).stream()
                  .filter(brokerIds -> getHighestOffset(brokerIds) < requiredOffset))
          .findFirst()
          .ifPresentOrElse(
              brokerIds -> blockers.put(tombstone.name(), createBlocker(changes, brokerIds)),
              () ->
                  sessions.raiseMinUnfencingOffset(Math.min(commonOffset, image.endOffset() - 1)));
    }
    return blockers;
  }

  /** Lists the groups of brokers of which one member must apply the deletion of any topic. */
  private List<List<Integer>> listCommonGroups(MetadataView image, long nowMs) {
    var groups = new ArrayList<List<Integer>>();
    for (Broker broker : image.cluster().brokers()) {
      // Further deletions could otherwise keep a returning broker fenced indefinitely.
      if (!broker.isFenced() || sessions.isRequestingUnfencing(broker, nowMs)) {
        groups.add(List.of(broker.id()));
      }
    }
    Stream.of(TopicNames.CONSUMER_OFFSETS, TopicNames.TRANSACTION_STATE)
        .flatMap(name -> Stream.ofNullable(image.getTopic(name)))
        .forEach(topic -> groups.addAll(TopicTombstone.listIsrs(topic)));
    return groups;
  }

  private void updateFencingOffsets(MetadataView image, MetadataView committed) {
    var previousOffsets = Map.copyOf(fencingOffsets);
    fencingOffsets.clear();
    for (Broker broker : image.cluster().brokers()) {
      if (broker.isFenced()) {
        Broker committedBroker = committed.getBroker(broker.id());
        long offset = previousOffsets.getOrDefault(broker.id(), UNCOMMITTED);
        if (committedBroker != null) {
          fencingOffsets.put(
              broker.id(),
              committedBroker.isFenced()
                  ? Math.min(offset, committed.endOffset() - 1)
                  : UNCOMMITTED);
        }
      }
    }
  }

  /** Returns the latest of {@code deletionOffset} and the fencings of the brokers that lack it. */
  private long getCommonOffset(long deletionOffset) {
    return fencingOffsets.entrySet().stream()
        .filter(entry -> getHighestOffset(List.of(entry.getKey())) < deletionOffset)
        .mapToLong(Map.Entry::getValue)
        .reduce(deletionOffset, Math::max);
  }

  private long getHighestOffset(List<Integer> brokerIds) {
    return brokerIds.stream()
        .mapToLong(id -> sessions.hasStopped(id) ? Long.MAX_VALUE : sessions.getAppliedOffset(id))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private long getRequiredOffset(MetadataView committed, TopicTombstone tombstone) {
    boolean isCommitted =
        committed.getTopic(tombstone.name()) == null
            && tombstone.equals(TopicTombstone.findByName(committed, tombstone.name()));
    return isCommitted
        ? requiredOffsets.computeIfAbsent(tombstone, _ -> committed.endOffset() - 1)
        : UNCOMMITTED;
  }

  private Blocker createBlocker(ChangeSet changes, List<Integer> brokerIds) {
    // An unfenced broker whose lease has just expired may stop blocking once it is fenced.
    return new Blocker(
        brokerIds,
        brokerIds.stream()
            .flatMap(id -> Stream.ofNullable(changes.getImage().getBroker(id)))
            .anyMatch(broker ->
                !broker.isFenced() || sessions.hasLease(broker, changes.getMonotonicMs())));
  }

  /**
   * Visits the next tombstones, and returns whether to continue at once. After a step without
   * progress the pass waits for the next period, so blocked tombstones cost one step a period.
   */
  private boolean removeTombstones(ChangeSet changes) {
    MetadataView image = changes.getImage();
    if (!unvisitedNames.hasNext() && mayHaveTombstones) {
      unvisitedNames = TopicTombstone.streamNames(image).iterator();
      mayHaveTombstones = unvisitedNames.hasNext();
    }
    List<TopicTombstone> tombstones = takeTombstones(image);
    int previousOffsetCount = requiredOffsets.size();
    Map<String, Blocker> blockers =
        findBlockers(changes, tombstones.stream().map(TopicTombstone::name));
    boolean hasNewOffsets = requiredOffsets.size() > previousOffsetCount;
    for (TopicTombstone tombstone : tombstones) {
      if (!blockers.containsKey(tombstone.name())) {
        changes.append(tombstone.createRemovalRecord());
        requiredOffsets.remove(tombstone);
      }
    }
    return unvisitedNames.hasNext() && (hasNewOffsets || changes.getRecordCount() > 0);
  }

  private List<TopicTombstone> takeTombstones(MetadataView image) {
    var tombstones = new ArrayList<TopicTombstone>();
    int valueLength = 0;
    while (tombstones.size() < MAX_VISITS_PER_STEP
        && valueLength < MAX_VALUE_LENGTH_PER_STEP
        && unvisitedNames.hasNext()) {
      // The name may have been created and deleted again since the pass began.
      TopicTombstone tombstone = TopicTombstone.findByName(image, unvisitedNames.next());
      if (tombstone != null) {
        tombstones.add(tombstone);
        valueLength += tombstone.value().length();
      }
    }
    return tombstones;
  }
}
