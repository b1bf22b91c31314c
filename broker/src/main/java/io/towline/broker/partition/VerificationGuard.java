package io.towline.broker.partition;

/**
 * The leader's log before it asked a coordinator whether a transaction includes the partition. A
 * marker from {@code endOffset} on may have ended the transaction that the answer describes.
 */
public record VerificationGuard(int leaderEpoch, long endOffset) {}
