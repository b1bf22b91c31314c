package io.towline.broker.fetch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.DeadlineTimer;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.leader.FollowerSession;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryPool;
import io.towline.network.Caller;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.message.fetch.FetchRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one fetcher reads, and its one waiting request. A request without a session
 * gets one that ends with its response. The cost of a request follows the number of partitions that
 * it lists or that have changed, not the size of the session.
 */
final class FetchSession implements FollowerSession {
  static final int NO_SESSION_ID = 0;

  /** The longest poll, which bounds how long the request of a closed connection is kept. */
  private static final long MAX_POLL_MS = 30_000;

  /** The longest poll of a stock follower while it is expected to add a partition. */
  private static final long SHORT_POLL_MS = 25;

  /**
   * Records from the remote store are awaited this long, as on stock. A later request might find
   * them evicted.
   */
  private static final long MIN_REMOTE_POLL_MS = 500;

  private static final long SHORT_POLL_PERIOD_MS = 1_000;

  /**
   * A check of {@code outsideIsr} at every request would saturate the leaders when a rack returns.
   */
  private static final long OUTSIDE_ISR_CHECK_INTERVAL_MS = 200;

  /** Smaller tables are not worth replacing. */
  private static final int MAX_UNUSED_ENTRY_COUNT = 8;

  /**
   * A waiting request.
   *
   * @param idleDeadlineMs replaces {@code deadlineMs} while the session has nothing to exchange
   */
  private record Poll(
      FetchRequest request, FetchOrigin fetcher, long deadlineMs, long idleDeadlineMs) {}

  private final int id;
  private final int followerId;
  private final Principal owner;
  private final boolean usesTopicIds;
  private final Replicas replicas;
  private final ResponseReader reader;

  /** The longest poll of a follower, unless the session is idle. */
  private final int followerWaitMs;

  /** Counts the entries of all sessions of the broker. */
  private final MemoryPool memory;

  @GuardedBy("this")
  private Map<SessionEntry.Key, SessionEntry> entries = new HashMap<>();

  /** The most entries since the collections were allocated, whose tables never shrink. */
  @GuardedBy("this")
  private int peakEntryCount;

  /**
   * The entries that may have records, offsets or an error to report, least recently served first.
   */
  @GuardedBy("this")
  private Set<SessionEntry> candidates = new LinkedHashSet<>();

  /** A follower's entries that the next request reports to their leaders although it omits them. */
  @GuardedBy("this")
  private Set<SessionEntry> joining = new LinkedHashSet<>();

  /** A follower's entries that wait outside their ISR, whose leaders check them periodically. */
  @GuardedBy("this")
  private Set<SessionEntry> outsideIsr = new LinkedHashSet<>();

  private final ChangeQueue changes = new ChangeQueue(this::resumePoll);
  private final DeadlineTimer timer = new DeadlineTimer(this::resumePoll);

  @GuardedBy("this")
  private final RoundTrip roundTrip = new RoundTrip();

  private final Runnable cancellation = this::interruptPoll;

  @GuardedBy("this")
  private int nextEpoch = 1;

  @GuardedBy("this")
  private @Nullable Poll poll;

  @GuardedBy("this")
  private boolean isClosed;

  /** Whether the current poll must end, so that the next request reports {@code joining}. */
  @GuardedBy("this")
  private boolean isRequestNeeded;

  private volatile long lastUseMs;

  @GuardedBy("this")
  private long sizeBytes;

  @GuardedBy("this")
  private long reservedBytes;

  @GuardedBy("this")
  private long shortPollsUntilMs = Long.MIN_VALUE;

  @GuardedBy("this")
  private long nextOutsideIsrCheckMs = Long.MIN_VALUE;

  FetchSession(
      int id,
      FetchRequest request,
      FetchOrigin fetcher,
      Replicas replicas,
      ResponseReader reader,
      MemoryPool memory,
      int followerWaitMs) {
    this.followerWaitMs = followerWaitMs;
    this.memory = memory;
    this.id = id;
    this.replicas = replicas;
    this.reader = reader;
    followerId = Math.max(-1, request.getSenderId());
    owner = fetcher.caller().principal();
    usesTopicIds = usesTopicIds(fetcher);
    lastUseMs = fetcher.scheduler().getNowMs();
  }

  int getId() {
    return id;
  }

  int getFollowerId() {
    return followerId;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  long getLastUseMs() {
    return lastUseMs;
  }

  /** Whether the sender of {@code request} is the one that created this session. */
  boolean isOwnedBy(FetchRequest request, Caller caller) {
    return followerId == Math.max(-1, request.getSenderId()) && owner.equals(caller.principal());
  }

  /** Handles the request that creates the session. */
  void handleFull(FetchRequest request, FetchOrigin fetcher) {
    ErrorCode error;
    synchronized (this) {
      error = isClosed ? ErrorCode.FETCH_SESSION_ID_NOT_FOUND : ErrorCode.NONE;
      if (!isClosed) {
        startPoll(request, fetcher);
      }
    }
    continueRequest(error, fetcher);
  }

  void handleIncremental(FetchRequest request, FetchOrigin fetcher) {
    ErrorCode error = ErrorCode.NONE;
    synchronized (this) {
      if (isClosed) {
        error = ErrorCode.FETCH_SESSION_ID_NOT_FOUND;
      } else if (request.sessionEpoch() != nextEpoch || poll != null) {
        error = ErrorCode.INVALID_FETCH_SESSION_EPOCH;
      } else if (usesTopicIds != usesTopicIds(fetcher)) {
        error = ErrorCode.FETCH_SESSION_TOPIC_ID_ERROR;
      } else {
        nextEpoch = nextEpoch == Integer.MAX_VALUE ? 1 : nextEpoch + 1;
        startPoll(request, fetcher);
        roundTrip.handleRequest();
      }
    }
    continueRequest(error, fetcher);
  }

  /** Answers the waiting request before its deadline, on the calling thread. */
  void interruptPoll() {
    expirePoll();
    resumePoll();
  }

  /**
   * Lets a stock follower add a partition soon. It never interrupts a poll, and may receive the
   * metadata later than this broker.
   */
  synchronized void shortenPolls() {
    shortPollsUntilMs = replicas.getBroker().getScheduler().getNowMs() + SHORT_POLL_PERIOD_MS;
    expirePoll();
    schedulePoll();
  }

  /** Reconsiders the partitions whose errors are withheld, after a change of the metadata. */
  synchronized void retryWithheldEntries() {
    if (!candidates.isEmpty()) {
      schedulePoll();
    }
  }

  @Override
  public synchronized void requestRoundTrip(Runnable callback) {
    roundTrip.start(callback);
    if (isClosed) {
      roundTrip.finish();
    } else {
      schedulePoll();
    }
  }

  @Override
  public synchronized boolean isFollowing(PartitionId partitionId, int leaderEpoch) {
    SessionEntry entry =
        entries.get(new SessionEntry.Key("", partitionId.topicId(), partitionId.index()));
    return entry != null && entry.getLeaderEpoch() == leaderEpoch;
  }

  /** Stops watching the replicas, and fails a waiting request. */
  synchronized void close() {
    isClosed = true;
    entries.values().forEach(SessionEntry::remove);
    // The timer may keep this object for the rest of a poll.
    entries.clear();
    sizeBytes = 0;
    candidates.clear();
    joining.clear();
    outsideIsr.clear();
    changes.drainTo(candidates);
    updateSize();
    roundTrip.finish();
    if (poll != null) {
      FetchOrigin fetcher = poll.fetcher;
      poll = null;
      fetcher.confirmations().recordResponse(fetcher.scheduler());
      fetcher
          .scheduler()
          .execute(() -> FetchHandler.sendError(fetcher, ErrorCode.FETCH_SESSION_ID_NOT_FOUND));
    }
  }

  private static boolean usesTopicIds(FetchOrigin fetcher) {
    return fetcher.version() >= 13;
  }

  private void continueRequest(ErrorCode error, FetchOrigin fetcher) {
    if (error == ErrorCode.NONE) {
      resumePoll();
    } else {
      FetchHandler.sendError(fetcher, error);
    }
  }

  @GuardedBy("this")
  private void startPoll(FetchRequest request, FetchOrigin fetcher) {
    long nowMs = fetcher.scheduler().getNowMs();
    changes.drainTo(candidates);
    updateEntries(request);
    if (followerId >= 0) {
      // Progress is recorded only on arrival: a waiting request says nothing about the present.
      candidates.addAll(joining);
      joining.clear();
      if (nowMs >= nextOutsideIsrCheckMs) {
        nextOutsideIsrCheckMs = nowMs + OUTSIDE_ISR_CHECK_INTERVAL_MS;
        candidates.addAll(outsideIsr);
        outsideIsr.clear();
      }
      candidates.forEach(entry -> recordProgress(entry, request));
    }
    long maxWaitMs =
        Math.min(request.maxWaitMs(), nowMs < shortPollsUntilMs ? SHORT_POLL_MS : MAX_POLL_MS);
    long idleDeadlineMs = entries.isEmpty() ? nowMs : nowMs + maxWaitMs;
    long deadlineMs =
        followerId < 0 ? idleDeadlineMs : Math.min(idleDeadlineMs, nowMs + followerWaitMs);
    poll = new Poll(request, fetcher, deadlineMs, idleDeadlineMs);
    lastUseMs = nowMs;
    fetcher.confirmations().recordRequest(nowMs, fetcher.memory());
    fetcher.memory().setCancellation(cancellation);
  }

  @GuardedBy("this")
  private void recordProgress(SessionEntry entry, FetchRequest request) {
    if (!entry.recordProgress(replicas, request.replicaState().replicaEpoch())) {
      outsideIsr.add(entry);
    }
  }

  @GuardedBy("this")
  private void updateEntries(FetchRequest request) {
    for (FetchRequest.Topic topic : request.topics()) {
      for (FetchRequest.Partition position : topic.partitions()) {
        SessionEntry entry =
            getOrCreateEntry(
                new SessionEntry.Key(topic.topic(), topic.topicId(), position.partition()),
                position);
        entry.setPosition(position);
        // A partition that has made progress goes last, so that max bytes starve no other.
        candidates.remove(entry);
        candidates.add(entry);
      }
    }
    for (FetchRequest.ForgottenTopic topic : request.forgottenTopicsData()) {
      for (int index : topic.partitions()) {
        SessionEntry entry =
            entries.remove(new SessionEntry.Key(topic.topic(), topic.topicId(), index));
        if (entry != null) {
          sizeBytes -= SessionEntry.estimateBytes(topic.topic());
          entry.remove();
          candidates.remove(entry);
          joining.remove(entry);
          outsideIsr.remove(entry);
        }
      }
    }
    updateSize();
  }

  @GuardedBy("this")
  private SessionEntry getOrCreateEntry(SessionEntry.Key key, FetchRequest.Partition position) {
    SessionEntry entry = entries.get(key);
    if (entry == null) {
      entry = new SessionEntry(key, position, changes, followerId);
      entries.put(key, entry);
      peakEntryCount = Math.max(peakEntryCount, entries.size());
      sizeBytes += SessionEntry.estimateBytes(key.topic());
    }
    return entry;
  }

  @GuardedBy("this")
  private void updateSize() {
    // Only the remaining entries are counted, so the tables must not be much larger.
    if (entries.size() < peakEntryCount / 2 - MAX_UNUSED_ENTRY_COUNT) {
      peakEntryCount = entries.size();
      entries = new HashMap<>(entries);
      candidates = new LinkedHashSet<>(candidates);
      joining = new LinkedHashSet<>(joining);
      outsideIsr = new LinkedHashSet<>(outsideIsr);
      changes.trimToSize();
    }
    if (reservedBytes != sizeBytes && id != NO_SESSION_ID) {
      memory.forceReserve(sizeBytes - reservedBytes);
      reservedBytes = sizeBytes;
    }
  }

  private synchronized void expirePoll() {
    poll =
        poll == null ? null : new Poll(poll.request, poll.fetcher, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  /** Resumes the waiting request on its event loop, outside the caller's locks. */
  @GuardedBy("this")
  private void schedulePoll() {
    if (poll != null) {
      poll.fetcher.scheduler().execute(this::resumePoll);
    }
  }

  private void resumePoll() {
    Poll finished;
    List<ReadPlan> plans;
    synchronized (this) {
      if (poll == null) {
        return;
      }
      finished = poll;
      Scheduler scheduler = poll.fetcher.scheduler();
      plans = planReads(poll);
      long nowMs = scheduler.getNowMs();
      boolean isExtended = nowMs >= poll.deadlineMs && isIdle();
      long wakeupMs = isExtended ? poll.idleDeadlineMs : poll.deadlineMs;
      int minBytes = poll.request.minBytes();
      if (followerId < 0
          && wakeupMs != Long.MIN_VALUE
          && plans.stream().anyMatch(ReadPlan::isAwaitingStore)
          && plans.stream().noneMatch(ReadPlan::hasRecords)) {
        wakeupMs = Math.max(wakeupMs, lastUseMs + MIN_REMOTE_POLL_MS);
        minBytes = Math.max(1, minBytes);
      }
      if (nowMs < wakeupMs
          && !roundTrip.needsResponse()
          && !isRequestNeeded
          && !isSatisfied(plans, minBytes)) {
        for (SessionEntry entry : candidates) {
          wakeupMs = Math.min(wakeupMs, entry.getWithholdingEndMs());
        }
        timer.arm(scheduler, wakeupMs);
        changes.park(scheduler, isExtended);
        return;
      }
      poll = null;
      isRequestNeeded = false;
      roundTrip.handleResponse();
      // The candidates are now exactly the entries that have a plan, in the same order.
      Iterator<ReadPlan> nextPlan = plans.iterator();
      candidates.forEach(entry -> entry.markReported(nextPlan.next().bounds()));
      if (id == NO_SESSION_ID) {
        close();
      }
    }
    if (followerId >= 0) {
      reader.respond(id, plans, finished.request, finished.fetcher);
    } else {
      finished
          .fetcher
          .confirmations()
          .confirmPlans(
              replicas,
              plans,
              finished.fetcher.scheduler(),
              checked -> reader.respond(id, checked, finished.request, finished.fetcher));
    }
  }

  /** Whether neither a response nor the next request would tell anything. */
  @GuardedBy("this")
  private boolean isIdle() {
    return candidates.isEmpty() && joining.isEmpty() && outsideIsr.isEmpty();
  }

  @GuardedBy("this")
  private List<ReadPlan> planReads(Poll current) {
    // A full response must list every partition.
    boolean canWithhold = followerId >= 0 && current.request.sessionEpoch() > 0;
    changes.drainTo(candidates);
    var plans = new ArrayList<ReadPlan>(candidates.size());
    for (Iterator<SessionEntry> iterator = candidates.iterator(); iterator.hasNext(); ) {
      SessionEntry entry = iterator.next();
      if (entry.isErrorWithheld()) {
        // The leader treats the position as if the request had arrived after the metadata.
        recordProgress(entry, current.request);
      } else if (entry.isProgressStale()) {
        checkStaleEntry(entry);
      }
      ReadPlan plan = entry.planRead(replicas, current.fetcher, current.request, canWithhold);
      if (plan == null) {
        iterator.remove();
      } else {
        plans.add(plan);
      }
    }
    return plans;
  }

  /** A leader keeps a member's progress within an epoch, and a new epoch refuses its position. */
  @GuardedBy("this")
  private void checkStaleEntry(SessionEntry entry) {
    boolean wasOutsideIsr = outsideIsr.contains(entry);
    boolean isOutsideIsr = !entry.isInIsr(replicas);
    if (wasOutsideIsr || isOutsideIsr) {
      joining.add(entry);
    }
    // The change may have ended the proposal that kept the follower from joining.
    isRequestNeeded |= wasOutsideIsr && isOutsideIsr;
  }

  private static boolean isSatisfied(List<ReadPlan> plans, int minBytes) {
    long missingBytes = minBytes;
    for (ReadPlan plan : plans) {
      if (plan.isUrgent() || missingBytes <= 0) {
        return true;
      }
      if (plan.hasRecords()) {
        missingBytes -= plan.estimateBytes((int) missingBytes);
      }
    }
    return missingBytes <= 0;
  }
}
