package io.towline.bench.data;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Moves one replica of each of many random partitions of a running cluster, and times it. Each move
 * writes at least two metadata records.
 *
 * <p>Arguments: the bootstrap servers and the number of moves.
 */
public final class ClusterRebalance {
  private static final int MOVES_PER_REQUEST = 1000;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private record Move(TopicPartition partition, List<Integer> replicas) {}

  private ClusterRebalance() {}

  public static void main(String[] arguments)
      throws ExecutionException, InterruptedException, TimeoutException {
    try (Admin admin =
        Admin.create(
            Map.of(
                "bootstrap.servers",
                arguments[0],
                "default.api.timeout.ms",
                (int) TIMEOUT.toMillis()))) {
      List<Move> moves = planMoves(admin, Integer.parseInt(arguments[1]));
      long startMs = System.currentTimeMillis();
      System.out.printf("start.epoch.ms=%d moves=%d%n", startMs, moves.size());
      var responses = new ArrayList<KafkaFuture<Void>>();
      for (int start = 0; start < moves.size(); start += MOVES_PER_REQUEST) {
        responses.add(
            admin
                .alterPartitionReassignments(
                    moves.subList(start, Math.min(moves.size(), start + MOVES_PER_REQUEST)).stream()
                        .collect(
                            Collectors.toMap(
                                Move::partition,
                                move ->
                                    Optional.of(new NewPartitionReassignment(move.replicas())))))
                .all());
      }
      for (KafkaFuture<Void> response : responses) {
        response.get();
      }
      System.out.printf("acknowledged.ms=%d%n", System.currentTimeMillis() - startMs);
      while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
        if (System.currentTimeMillis() - startMs > TIMEOUT.toMillis()) {
          throw new TimeoutException("The moves did not finish within " + TIMEOUT);
        }
        Thread.sleep(POLL_INTERVAL);
      }
      System.out.printf("completed.ms=%d%n", System.currentTimeMillis() - startMs);
    }
  }

  private static List<Move> planMoves(Admin admin, int moveCount)
      throws ExecutionException, InterruptedException {
    var random = new Random();
    List<Integer> brokerIds = admin.describeCluster().nodes().get().stream().map(Node::id).toList();
    var moves = new ArrayList<Move>();
    admin
        .describeTopics(admin.listTopics().names().get())
        .allTopicNames()
        .get()
        .forEach((name, topic) ->
            topic
                .partitions()
                .forEach(partition -> {
                  var replicas =
                      new ArrayList<>(partition.replicas().stream().map(Node::id).toList());
                  List<Integer> candidates =
                      brokerIds.stream().filter(id -> !replicas.contains(id)).toList();
                  replicas.set(
                      random.nextInt(replicas.size()),
                      candidates.get(random.nextInt(candidates.size())));
                  moves.add(new Move(new TopicPartition(name, partition.partition()), replicas));
                }));
    Collections.shuffle(moves, random);
    return moves.stream()
        .limit(moveCount)
        .sorted(Comparator.comparing(move -> move.partition().topic()))
        .toList();
  }
}
