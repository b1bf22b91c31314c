package io.towline.testkit.check;

import io.towline.testkit.history.Event.BatchReply;
import io.towline.testkit.history.History;
import java.util.HashMap;

/**
 * Checks that every broker recognizes the retry of an idempotent batch, or gives a retriable error.
 */
final class RetryCheck {
  private record BatchId(String partition, int producerId, int sequence) {}

  private RetryCheck() {}

  static void checkHistory(History history, RecordOrigins origins, Report report) {
    var versions = new NodeVersions(history);
    var firstReplies = new HashMap<BatchId, BatchReply>();
    long retryCount = 0;
    for (BatchReply reply : history.selectEvents(BatchReply.class)) {
      if (reply.isSequenceError()) {
        report.addWrongAnswer(
            StockBug.FORGOTTEN_BATCH,
            !versions.isCurrent(reply.brokerId(), reply.startMicros()),
            "no sequence error",
            reply);
        continue;
      }
      BatchReply first =
          firstReplies.putIfAbsent(
              new BatchId(reply.partition(), reply.producerId(), reply.sequence()), reply);
      if (first != null) {
        retryCount++;
        if (first.offset() != reply.offset()) {
          // The broker that answers can have replicated the second copy from a former leader.
          long secondOffset = Math.max(first.offset(), reply.offset());
          report.addWrongAnswer(
              StockBug.FORGOTTEN_BATCH,
              origins.isAppendedByStock(reply.partition(), secondOffset)
                  || versions.isEarlierRelease(reply.brokerId(), reply.startMicros()),
              "retry is stored once",
              first,
              reply);
        }
      }
    }
    report.addRequiredCount("acknowledged retries", retryCount);
  }
}
