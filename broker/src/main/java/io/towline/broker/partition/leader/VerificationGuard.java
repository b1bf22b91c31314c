package io.towline.broker.partition.leader;

/**
 * The leader's log before it asked a coordinator whether a transaction includes the partition. A
 * marker from {@code endOffset} on may have ended the transaction that the answer describes.
 *
 * @param addsPartition whether the query adds the partition, as under transaction.version 2
 * @param opensTransaction whether the partition had no open transaction of the producer's epoch
 */
public record VerificationGuard(
    int leaderEpoch, long endOffset, boolean addsPartition, boolean opensTransaction) {}
