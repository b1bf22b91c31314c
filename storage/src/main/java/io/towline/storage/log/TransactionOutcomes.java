package io.towline.storage.log;

import io.towline.storage.batch.AbortedTransactions;

/**
 * What compaction and retention know about a log's transactions.
 *
 * @param lastStableOffset every transactional batch below it is committed or in {@code aborted}
 */
public record TransactionOutcomes(long lastStableOffset, AbortedTransactions aborted) {}
