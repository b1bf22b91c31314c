package io.towline.bench.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Plans and executes changes of replica lists.
 *
 * @param requestTimes gets the time of each request, from the end of its client's previous one
 */
record Reassignments(Target target, LoadTopics topics, Samples requestTimes) {
  private static final int MOVES_PER_REQUEST = 1000;

  /** Listing every move in each poll would load the controller more than the moves do. */
  private static final int POLLED_MOVE_COUNT = 50;

  /** The requested replicas of one partition. */
  record Move(TopicPartition partition, List<Integer> replicaIds) {}

  /** Replaces one replica of each of {@code moveCount} random partitions, within its rack. */
  List<Move> planMoves(int moveCount) throws ExecutionException, InterruptedException {
    var random = new Random();
    List<Node> brokers = target.listBrokers();
    Map<Integer, String> racksById =
        brokers.stream().collect(Collectors.toMap(Node::id, Node::rack));
    var partitions = new ArrayList<>(topics.describePartitions().entrySet());
    Collections.shuffle(partitions, random);
    return partitions.stream()
        .limit(moveCount)
        .map(entry -> {
          var replicaIds = new ArrayList<>(LoadTopics.getReplicaIds(entry.getValue()));
          int replicaIndex = random.nextInt(replicaIds.size());
          // A fenced broker is not listed, so its rack is unknown.
          String rack = racksById.get(replicaIds.get(replicaIndex));
          List<Node> candidates =
              brokers.stream()
                  .filter(broker ->
                      (rack == null || broker.rack().equals(rack))
                          && !replicaIds.contains(broker.id()))
                  .toList();
          replicaIds.set(replicaIndex, candidates.get(random.nextInt(candidates.size())).id());
          return new Move(entry.getKey(), replicaIds);
        })
        .sorted(Comparator.comparing(move -> move.partition().topic()))
        .toList();
  }

  /** Makes a follower the preferred leader of every partition. */
  List<Move> planRotations() throws ExecutionException, InterruptedException {
    return topics.describePartitions().entrySet().stream()
        .map(entry -> {
          var replicaIds = new ArrayList<>(LoadTopics.getReplicaIds(entry.getValue()));
          Collections.rotate(replicaIds, 1 - replicaIds.indexOf(entry.getValue().leader().id()));
          return new Move(entry.getKey(), replicaIds);
        })
        .sorted(Comparator.comparing(move -> move.partition().topic()))
        .toList();
  }

  /** Returns when no reassignment is listed. */
  void executeMoves(List<Move> moves) throws ExecutionException, InterruptedException {
    executeMoves(moves, List.of(target.admin));
  }

  /** Sends the requests round-robin through {@code admins}, each of which has one in flight. */
  void executeMoves(List<Move> moves, List<Admin> admins)
      throws ExecutionException, InterruptedException {
    var responses = new ArrayList<KafkaFuture<Void>>();
    List<AtomicLong> startTimesMs =
        admins.stream().map(_ -> new AtomicLong(System.currentTimeMillis())).toList();
    for (List<Move> chunk :
        moves.stream().gather(Gatherers.windowFixed(MOVES_PER_REQUEST)).toList()) {
      int adminIndex = responses.size() % admins.size();
      AtomicLong startMs = startTimesMs.get(adminIndex);
      responses.add(
          sendMoves(admins.get(adminIndex), chunk)
              .whenComplete((_, _) ->
                  requestTimes.addCompletion(startMs.getAndSet(System.currentTimeMillis()))));
    }
    for (KafkaFuture<Void> response : responses) {
      response.get();
    }
    Set<TopicPartition> pending = Set.of();
    do {
      if (!pending.isEmpty()) {
        Thread.sleep(target.workload.getInt("poll.interval.ms"));
        var polled = pending.stream().limit(POLLED_MOVE_COUNT).collect(Collectors.toSet());
        pending = target.admin.listPartitionReassignments(polled).reassignments().get().keySet();
      }
      if (pending.isEmpty()) {
        pending = target.admin.listPartitionReassignments().reassignments().get().keySet();
      }
    } while (!pending.isEmpty());
  }

  /** Elects the preferred leaders of the partitions of {@code moves}. */
  void electLeaders(List<Move> moves) throws ExecutionException, InterruptedException {
    for (List<TopicPartition> partitions :
        moves.stream()
            .map(Move::partition)
            .gather(Gatherers.windowFixed(MOVES_PER_REQUEST))
            .toList()) {
      target.admin.electLeaders(ElectionType.PREFERRED, Set.copyOf(partitions)).all().get();
    }
  }

  private static KafkaFuture<Void> sendMoves(Admin admin, List<Move> moves) {
    return admin
        .alterPartitionReassignments(
            moves.stream()
                .collect(
                    Collectors.toMap(
                        Move::partition,
                        move -> Optional.of(new NewPartitionReassignment(move.replicaIds())))))
        .all();
  }
}
