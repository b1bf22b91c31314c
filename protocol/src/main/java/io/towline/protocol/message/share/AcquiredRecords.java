package io.towline.protocol.message.share;

/** Offsets that are locked for the member that receives them. */
public record AcquiredRecords(long firstOffset, long lastOffset, short deliveryCount) {}
