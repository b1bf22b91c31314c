package io.towline.broker.partition.leader;

import io.towline.broker.partition.DeadlineTimer;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.LeadershipClaim.CheckResult;
import io.towline.config.concurrent.Scheduler;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.PeerVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The read index of this broker's leaders: it proves that no other broker had acted as a
 * partition's leader when {@link #confirm} was called.
 *
 * <p>The proof is a round trip to every possible successor, after which that broker still fetches
 * in the leader's epoch, or else the controller's answer. Time decides only when to ask the
 * controller and when a call times out. All state is confined to the broker's scheduler.
 */
public final class LeadershipConfirmer {
  /** A claim without a proof after this long counts as unconfirmed. */
  public static final int TIMEOUT_MS = 2_000;

  /** How long a follower may take before the controller is asked, which costs a metadata commit. */
  private static final long FOLLOWER_TIMEOUT_MS = 100;

  /** How long the controller has to refute a claim, before fewer followers renew the read lease. */
  private static final long PARTIAL_CONFIRMATION_DELAY_MS = TIMEOUT_MS / 2;

  private static final long CHECK_INTERVAL_MS = 20;

  /**
   * A larger call uses the read index, which costs the controller the same for any number of
   * partitions. See journal/bugs/replication/R-201-confirmations-saturate-controller.md.
   */
  private static final int MAX_PROBED_REPLICA_COUNT = 100;

  /** One call of {@link #confirm}. */
  private static final class Call {
    final Map<PartitionReplica, Integer> confirmedEpochs = new HashMap<>();
    final Consumer<ConfirmedLeaders> callback;
    final Source controller;
    int pendingCount = 1;

    Call(Source controller, Consumer<ConfirmedLeaders> callback) {
      this.controller = controller;
      this.callback = callback;
    }

    void countDown() {
      if (--pendingCount == 0) {
        callback.accept(new ConfirmedLeaders(confirmedEpochs));
      }
    }
  }

  /** One replica of a call. */
  private static final class Query {
    final Call call;
    final LeadershipClaim claim;
    final long startMs;

    /** The sources in whose queues this query may be. */
    final List<Source> sources = new ArrayList<>();

    final Set<Integer> missingFollowerIds;
    boolean usesController;

    /** The size of {@link #missingFollowerIds} at the last partial confirmation. */
    int reportedMissingCount;

    Query(Call call, LeadershipClaim claim, long startMs) {
      this.call = call;
      this.claim = claim;
      this.startMs = startMs;
      missingFollowerIds = new HashSet<>(claim.successorIds());
    }
  }

  private final Scheduler scheduler;
  private final LocalBroker broker;
  private final Source probes;
  private final Source readIndex;

  /** A source for each session of a follower, the newest last. */
  private final Map<Integer, List<FollowerSource>> followers = new HashMap<>();

  private final Set<Query> pending = new LinkedHashSet<>();
  private final DeadlineTimer timer = new DeadlineTimer(this::checkPendingQueries);

  public LeadershipConfirmer(LocalBroker broker, ControllerChannel channel) {
    scheduler = broker.getScheduler();
    this.broker = broker;
    var probe = new ControllerProbe(broker, channel);
    probes = new ControllerSource(ControllerProbe.MAX_CLAIM_COUNT, probe::verifyClaims);
    readIndex =
        new ControllerSource(Integer.MAX_VALUE, (_, callback) -> probe.verifyImage(callback));
  }

  /**
   * Runs {@code callback} on {@code executor} with those of {@code replicas} whose leadership is
   * confirmed. Their state was current at this call, so an answer that is read from it in the
   * confirmed epoch, directly before this call or afterwards, is not outdated. Any thread may call
   * it.
   */
  public void confirm(
      Set<PartitionReplica> replicas, Executor executor, Consumer<ConfirmedLeaders> callback) {
    boolean usesReadIndex =
        replicas.size() > MAX_PROBED_REPLICA_COUNT
            && PeerCapabilities.areAllControllersAtLeast(
                broker.getImage().cluster(), PeerVersion.RELEASE_0_4);
    var call =
        new Call(
            usesReadIndex ? readIndex : probes,
            result -> executor.execute(() -> callback.accept(result)));
    scheduler.execute(() -> {
      for (PartitionReplica replica : replicas) {
        LeadershipClaim claim = replica.getLeadership().createClaim();
        if (claim != null) {
          call.pendingCount++;
          startQuery(new Query(call, claim, scheduler.getNowMs()));
        }
      }
      call.countDown();
    });
  }

  /** Replaces the sessions of broker {@code followerId}. The caller closes those that it omits. */
  public void setSessions(int followerId, List<? extends FollowerSession> sessions) {
    scheduler.execute(() -> {
      List<FollowerSource> previous = followers.getOrDefault(followerId, List.of());
      var sources = new ArrayList<FollowerSource>();
      for (FollowerSession session : sessions) {
        sources.add(
            previous.stream()
                .filter(source -> source.session.equals(session))
                .findAny()
                .orElseGet(() -> new FollowerSource(followerId, session)));
      }
      followers.put(followerId, sources);
    });
  }

  /**
   * Returns the source of the session that fetches the partition of {@code claim}, or else the
   * newest.
   */
  private FollowerSource chooseSource(List<FollowerSource> sources, LeadershipClaim claim) {
    if (sources.size() > 1) {
      for (FollowerSource source : sources.reversed()) {
        if (source.session.isFollowing(claim.replica().getId(), claim.leaderEpoch())) {
          return source;
        }
      }
    }
    return sources.getLast();
  }

  private void askFollower(Query query, int followerId) {
    List<FollowerSource> sources = followers.getOrDefault(followerId, List.of());
    if (sources.isEmpty()) {
      askController(query);
      scheduleRetry(List.of(query), retried -> askFollower(retried, followerId));
      return;
    }
    FollowerSource source = chooseSource(sources, query.claim);
    if (query.startMs - FOLLOWER_TIMEOUT_MS >= source.roundStartMs) {
      askController(query);
    }
    source.enqueue(query);
  }

  private void scheduleRetry(List<Query> queries, Consumer<Query> retry) {
    scheduler.schedule(
        () -> queries.stream().filter(pending::contains).forEach(retry), CHECK_INTERVAL_MS);
  }

  private void startQuery(Query query) {
    pending.add(query);
    if (query.missingFollowerIds.isEmpty()) {
      finishQuery(query, CheckResult.SUPPORTED);
      return;
    }
    query.claim.successorIds().forEach(followerId -> askFollower(query, followerId));
    timer.arm(scheduler, query.startMs + CHECK_INTERVAL_MS);
  }

  private void askController(Query query) {
    if (!query.usesController) {
      query.usesController = true;
      query.call.controller.enqueue(query);
    }
  }

  private void finishQuery(Query query, CheckResult result) {
    pending.remove(query);
    query.sources.forEach(source -> source.queue.remove(query));
    LeadershipClaim claim = query.claim;

    claim
        .replica()
        .getLeadership()
        .recordConfirmation(claim.leaderEpoch(), query.startMs, result, query.missingFollowerIds);
    if (result == CheckResult.SUPPORTED) {
      query.call.confirmedEpochs.put(claim.replica(), claim.leaderEpoch());
    }
    query.call.countDown();
  }

  private static void reportPartialConfirmation(Query query) {
    if (query.reportedMissingCount != query.missingFollowerIds.size()) {
      query.reportedMissingCount = query.missingFollowerIds.size();
      LeadershipClaim claim = query.claim;
      List<Integer> supporterIds =
          claim.successorIds().stream()
              .filter(id -> !query.missingFollowerIds.contains(id))
              .toList();
      claim
          .replica()
          .getLeadership()
          .recordPartialConfirmation(claim.leaderEpoch(), query.startMs, supporterIds);
    }
  }

  private void checkPendingQueries() {
    long nowMs = scheduler.getNowMs();
    for (Query query : List.copyOf(pending)) {
      if (nowMs - query.startMs >= TIMEOUT_MS
          || !query.claim.replica().isLeaderIn(query.claim.leaderEpoch())) {
        finishQuery(query, CheckResult.UNKNOWN);
      } else if (nowMs - query.startMs >= FOLLOWER_TIMEOUT_MS) {
        askController(query);
        if (nowMs - query.startMs >= PARTIAL_CONFIRMATION_DELAY_MS) {
          reportPartialConfirmation(query);
        }
      }
    }
    if (!pending.isEmpty()) {
      timer.arm(scheduler, nowMs + CHECK_INTERVAL_MS);
    }
  }

  /**
   * A source of results, with one round in flight. Queries that arrive meanwhile share the next.
   */
  private abstract class Source {
    private static final long IDLE = Long.MAX_VALUE;

    final Set<Query> queue = new LinkedHashSet<>();
    long roundStartMs = IDLE;
    private final int maxRoundSize;

    Source(int maxRoundSize) {
      this.maxRoundSize = maxRoundSize;
    }

    /** Starts an exchange. The callback may run on any thread. */
    abstract void requestResults(
        List<Query> round, Consumer<Function<LeadershipClaim, CheckResult>> callback);

    abstract void applyResult(Query query, CheckResult result);

    /** Asks again after an unknown result. */
    void retryQuery(Query query) {
      enqueue(query);
    }

    void enqueue(Query query) {
      queue.add(query);
      if (!query.sources.contains(this)) {
        query.sources.add(this);
      }
      if (roundStartMs == IDLE) {
        roundStartMs = scheduler.getNowMs();
        scheduler.execute(this::startRound);
      }
    }

    private void startRound() {
      if (queue.isEmpty()) {
        roundStartMs = IDLE;
        return;
      }
      roundStartMs = scheduler.getNowMs();
      List<Query> round = queue.stream().limit(maxRoundSize).toList();
      round.forEach(queue::remove);
      requestResults(round, results -> scheduler.execute(() -> finishRound(round, results)));
    }

    private void finishRound(List<Query> round, Function<LeadershipClaim, CheckResult> results) {
      var retries = new ArrayList<Query>();
      for (Query query : round) {
        if (pending.contains(query)) {
          CheckResult result = results.apply(query.claim);
          applyResult(query, result);
          if (result == CheckResult.UNKNOWN) {
            retries.add(query);
          }
        }
      }
      if (!retries.isEmpty()) {
        scheduleRetry(retries, this::retryQuery);
      }
      startRound();
    }
  }

  private final class FollowerSource extends Source {
    private final int followerId;
    private final FollowerSession session;

    FollowerSource(int followerId, FollowerSession session) {
      super(Integer.MAX_VALUE);
      this.followerId = followerId;
      this.session = session;
    }

    @Override
    void retryQuery(Query query) {
      askFollower(query, followerId);
    }

    @Override
    void requestResults(
        List<Query> round, Consumer<Function<LeadershipClaim, CheckResult>> callback) {
      // A follower without the partition may be behind this broker's metadata as well as ahead.
      session.requestRoundTrip(() ->
          callback.accept(claim ->
              session.isFollowing(claim.replica().getId(), claim.leaderEpoch())
                  ? CheckResult.SUPPORTED
                  : CheckResult.UNKNOWN));
    }

    @Override
    void applyResult(Query query, CheckResult result) {
      if (result != CheckResult.SUPPORTED) {
        askController(query);
      } else if (query.missingFollowerIds.remove(followerId)
          && query.missingFollowerIds.isEmpty()) {
        finishQuery(query, CheckResult.SUPPORTED);
      }
    }
  }

  private final class ControllerSource extends Source {
    private final ControllerProbe.Verifier verifier;

    ControllerSource(int maxRoundSize, ControllerProbe.Verifier verifier) {
      super(maxRoundSize);
      this.verifier = verifier;
    }

    @Override
    void requestResults(
        List<Query> round, Consumer<Function<LeadershipClaim, CheckResult>> callback) {
      verifier.verifyClaims(round.stream().map(query -> query.claim).toList(), callback);
    }

    @Override
    void applyResult(Query query, CheckResult result) {
      if (result != CheckResult.UNKNOWN) {
        finishQuery(query, result);
      }
    }
  }
}
