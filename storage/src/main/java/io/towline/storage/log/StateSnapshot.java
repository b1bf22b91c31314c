package io.towline.storage.log;

/** Opaque state, such as that of idempotent producers, derived from the batches below an offset. */
public record StateSnapshot(long endOffset, byte[] bytes) {}
