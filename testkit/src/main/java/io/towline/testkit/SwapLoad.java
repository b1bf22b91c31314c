package io.towline.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Transactional, idempotent and group traffic on topics with three replicas. Unlike the fault
 * harness's checks, its own exempt no broker.
 */
public final class SwapLoad implements AutoCloseable {
  private static final String NUMBERED_TOPIC = "shipments";

  private final ProducerWorkload producer;
  private final TransactionWorkload transactions;
  private final List<GroupWorkload> groups = new ArrayList<>();

  /** Creates the topics and starts the traffic, with one group for each of {@code protocols}. */
  public SwapLoad(ClientAccess cluster, int partitionCount, List<String> protocols)
      throws ExecutionException, InterruptedException {
    transactions = TransactionWorkload.start(cluster, partitionCount);
    producer =
        ProducerWorkload.start(
            cluster.buildClientProperties(Security.NODE_USER),
            new NewTopic(NUMBERED_TOPIC, partitionCount, (short) 3));
    protocols.forEach(
        protocol -> groups.add(GroupWorkload.start(cluster, NUMBERED_TOPIC, protocol)));
  }

  /** Waits until every client has made progress, and fails if one has had an error. */
  public void waitForProgress() {
    producer.waitForProgress(500);
    transactions.waitForProgress(12);
    groups.forEach(group -> group.waitForProgress(5));
  }

  public void stopProducers() throws InterruptedException {
    producer.stop();
    transactions.stop();
  }

  /** After {@link #stopProducers}, reads and checks every record on the current leaders. */
  public void verifyRecords() {
    producer.verifyRecords();
    transactions.verifyTransactions();
  }

  public String formatCounts() {
    return "%,d idempotent records, %,d committed transactions, %,d offset commits"
        .formatted(
            producer.getAcknowledgedCount(),
            transactions.getAcknowledgedCount(),
            groups.stream().mapToLong(GroupWorkload::getAcknowledgedCount).sum());
  }

  @Override
  public void close() {
    groups.forEach(GroupWorkload::close);
    transactions.close();
    producer.close();
  }
}
