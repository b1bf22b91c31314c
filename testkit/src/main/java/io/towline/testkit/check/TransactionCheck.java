package io.towline.testkit.check;

import io.towline.testkit.history.Event.CommittedRead;
import io.towline.testkit.history.Event.FinalOffsets;
import io.towline.testkit.history.Event.Transaction;
import io.towline.testkit.history.Event.TransactionOutcome;
import io.towline.testkit.history.Event.TransactionalOffset;
import io.towline.testkit.history.Event.TransactionalWrite;
import io.towline.testkit.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks transactions. One has <em>taken effect</em> if its commit was acknowledged, or if any
 * client has seen one of its records or its offset. Every reader must then see all of it.
 */
final class TransactionCheck {
  private record WriteId(long transactionNumber, int index) {}

  private record Key(String partition, String key) {}

  private final Report report;
  private final TreeMap<Long, Transaction> transactions = new TreeMap<>();
  private final Set<Long> effectiveNumbers = new HashSet<>();

  private TransactionCheck(Report report) {
    this.report = report;
  }

  static void checkHistory(History history, Report report) {
    List<FinalOffsets> finalOffsets = history.selectEvents(FinalOffsets.class);
    List<Transaction> transactions = history.selectEvents(Transaction.class);
    if (finalOffsets.isEmpty() && transactions.isEmpty()) {
      return;
    }
    var check = new TransactionCheck(report);
    transactions.forEach(check::addTransaction);
    history
        .selectEvents(CommittedRead.class)
        .forEach(read -> check.addEffect(read.transactionNumber(), read));
    List<TransactionalOffset> offsets = history.selectEvents(TransactionalOffset.class);
    offsets.stream()
        .filter(offset -> offset.transactionNumber() > 0)
        .forEach(offset -> check.addEffect(offset.transactionNumber(), offset));
    // A deposed stock coordinator answers from its outdated state.
    var versions = new NodeVersions(history);
    offsets.forEach(offset -> check.checkOffset(offset, versions.isStock(offset.brokerId())));
    List<FinalOffsets> hanging =
        finalOffsets.stream().filter(end -> end.lastStableOffset() < end.highWatermark()).toList();
    hanging.forEach(end -> report.addViolation("no hanging transaction", end));
    // Otherwise the readers could not reach the end, which would repeat the same violation.
    if (hanging.isEmpty() && !finalOffsets.isEmpty()) {
      history.groupEvents(CommittedRead.class, CommittedRead::reader).forEach(check::checkReader);
      history
          .groupEvents(TransactionalOffset.class, TransactionalOffset::transactionalId)
          .values()
          .forEach(reads -> check.checkFinalOffset(reads.getLast()));
    }
    report.addRequiredCount("transactions that took effect", check.effectiveNumbers.size());
    report.addRequiredCount(
        "records read with read_committed", history.selectEvents(CommittedRead.class).size());
    report.addRequiredCount("transactional offsets read", offsets.size());
    report.addRequiredCount(
        "aborted transactions with stored records",
        transactions.stream()
            .filter(transaction ->
                !check.effectiveNumbers.contains(transaction.number())
                    && transaction.writes().stream().anyMatch(write -> write.offset() >= 0))
            .count());
  }

  private void addTransaction(Transaction transaction) {
    transactions.put(transaction.number(), transaction);
    report.addCount("fenced transactions", transaction.isFenced() ? 1 : 0);
    if (transaction.outcome() == TransactionOutcome.COMMITTED) {
      addEffect(transaction.number(), "Its commit was acknowledged");
    }
  }

  private void addEffect(long transactionNumber, Object evidence) {
    Transaction transaction = transactions.get(transactionNumber);
    if (transaction != null && transaction.isFenced()) {
      report.addViolation("a fenced producer commits nothing", transaction, evidence);
    } else if (transaction == null || transaction.outcome() == TransactionOutcome.ABORTED) {
      report.addViolation("no aborted read", String.valueOf(transaction), evidence);
    } else {
      effectiveNumbers.add(transactionNumber);
    }
  }

  private void checkReader(String reader, List<CommittedRead> reads) {
    var readOffsets = new HashMap<WriteId, Long>();
    var latestOffsets = new HashMap<Key, Long>();
    for (CommittedRead read : reads) {
      latestOffsets.merge(new Key(read.partition(), read.key()), read.offset(), Math::max);
      if (readOffsets.put(new WriteId(read.transactionNumber(), read.index()), read.offset())
          != null) {
        report.addViolation("a transactional record is read once", read);
      }
    }
    for (Transaction transaction : listEffective()) {
      for (int index = 0; index < transaction.writes().size(); index++) {
        TransactionalWrite write = transaction.writes().get(index);
        Long offset = readOffsets.get(new WriteId(transaction.number(), index));
        if (offset == null
            && write.partition().startsWith(TransactionalWrite.COMPACTED_TOPIC)
            && latestOffsets.getOrDefault(new Key(write.partition(), write.key()), -1L)
                > write.offset()) {
          report.addCount("transactional records removed by compaction", 1);
        } else if (offset == null || (write.offset() >= 0 && offset != write.offset())) {
          report.addViolation(
              "a transaction is atomic",
              "Reader %s has record %d at offset %s".formatted(reader, index, offset),
              transaction);
        }
      }
    }
  }

  private void checkOffset(TransactionalOffset offset, boolean isFromStock) {
    transactions.tailMap(offset.transactionNumber(), false).values().stream()
        .filter(transaction ->
            setsOffset(transaction, offset)
                && transaction.outcome() == TransactionOutcome.COMMITTED)
        .findFirst()
        .filter(transaction -> transaction.endMicros() < offset.startMicros())
        .ifPresent(transaction ->
            report.addWrongAnswer(
                StockBug.OUTDATED_COORDINATOR,
                isFromStock,
                "a stable offset includes every acknowledged commit",
                offset,
                transaction));
  }

  private void checkFinalOffset(TransactionalOffset offset) {
    listEffective().stream()
        .filter(transaction ->
            setsOffset(transaction, offset) && transaction.number() > offset.transactionNumber())
        .forEach(
            transaction -> report.addViolation("a transaction is atomic", offset, transaction));
  }

  private List<Transaction> listEffective() {
    return transactions.values().stream()
        .filter(transaction -> effectiveNumbers.contains(transaction.number()))
        .toList();
  }

  private static boolean setsOffset(Transaction transaction, TransactionalOffset offset) {
    return transaction.hasOffset()
        && transaction.transactionalId().equals(offset.transactionalId());
  }
}
