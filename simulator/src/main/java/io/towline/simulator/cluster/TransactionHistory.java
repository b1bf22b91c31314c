package io.towline.simulator.cluster;

import io.towline.simulator.check.SafetyViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What producers were told about their transactions, and what {@code read_committed} consumers saw
 * of them.
 */
final class TransactionHistory {
  /** One transaction. Its records' value, and the offset that it commits, is {@code number}. */
  static final class Transaction {
    final int number;
    final String transactionalId;
    final List<Integer> partitions;
    private final Set<Integer> visiblePartitions = new TreeSet<>();
    boolean isCommitRequested;
    boolean isCommitAcknowledged;

    /** Whether a later producer had its identity before the commit was requested. */
    boolean isFenced;

    private Transaction(int number, String transactionalId, List<Integer> partitions) {
      this.number = number;
      this.transactionalId = transactionalId;
      this.partitions = partitions;
    }
  }

  private final List<Transaction> transactions = new ArrayList<>();

  Transaction beginTransaction(String transactionalId, List<Integer> partitions) {
    transactions.add(new Transaction(transactions.size(), transactionalId, partitions));
    return transactions.getLast();
  }

  long countCommits() {
    return transactions.stream().filter(transaction -> transaction.isCommitAcknowledged).count();
  }

  void recordRead(int number, int partitionIndex) {
    checkVisible(number);
    if (!transactions.get(number).visiblePartitions.add(partitionIndex)) {
      throw new SafetyViolation(
          "Atomicity: partition %d has transaction %d twice".formatted(partitionIndex, number));
    }
  }

  /** Checks that a client may see a record or the offset of transaction {@code number}. */
  void checkVisible(int number) {
    Transaction transaction = transactions.get(number);
    if (!transaction.isCommitRequested) {
      throw new SafetyViolation(
          "Aborted read: transaction %d is visible without a commit".formatted(number));
    }
    if (transaction.isFenced) {
      throw new SafetyViolation(
          "Fencing: a replaced producer committed transaction %d".formatted(number));
    }
  }

  /**
   * Call it once every partition is read to its end. Each transactional id has a group of its name.
   */
  void checkAtomicity(Map<String, Long> offsetsByGroup) {
    var expectedOffsets = new HashMap<String, Long>();
    offsetsByGroup.keySet().forEach(groupId -> expectedOffsets.put(groupId, -1L));
    for (Transaction transaction : transactions) {
      if (transaction.isCommitAcknowledged || !transaction.visiblePartitions.isEmpty()) {
        if (!transaction.visiblePartitions.containsAll(transaction.partitions)) {
          throw new SafetyViolation(
              "Atomicity: transaction %d wrote partitions %s and is visible in %s"
                  .formatted(
                      transaction.number, transaction.partitions, transaction.visiblePartitions));
        }
        expectedOffsets.put(transaction.transactionalId, (long) transaction.number);
      }
    }
    if (!offsetsByGroup.equals(expectedOffsets)) {
      throw new SafetyViolation(
          "Atomicity: the offsets are %s, but the last visible transactions are %s"
              .formatted(offsetsByGroup, expectedOffsets));
    }
  }
}
