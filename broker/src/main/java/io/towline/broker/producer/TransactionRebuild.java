package io.towline.broker.producer;

import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a log's transactions at {@code endOffset} on a disk thread, before a truncation that
 * removes committed markers after an unclean election.
 */
public final class TransactionRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionRebuild.class);

  private final PartitionLog log;
  private final long endOffset;
  private final int lastEpoch;
  private volatile @Nullable PartitionTransactions result;
  private volatile boolean hasFailed;

  public TransactionRebuild(PartitionLog log, long endOffset) {
    this.log = log;
    this.endOffset = endOffset;
    lastEpoch = log.getEpochs().getEpochAt(endOffset - 1);
  }

  public void start(Executor diskExecutor) {
    diskExecutor.execute(() -> {
      try {
        result = ProducerRecovery.readTransactions(log, endOffset);
      } catch (IOException e) {
        LOG.error("Cannot read the transactions of {}: {}", log.getDirectory(), e.toString());
        hasFailed = true;
      }
    });
  }

  /** Whether the result is, or will be, that of the present log below {@code offset}. */
  public boolean isValidFor(long offset) {
    return !hasFailed && offset == endOffset && lastEpoch == log.getEpochs().getEpochAt(offset - 1);
  }

  /** Returns null while the read is running. */
  public @Nullable PartitionTransactions getResult() {
    return result;
  }
}
