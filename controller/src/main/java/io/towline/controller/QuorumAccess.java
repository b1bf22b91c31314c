package io.towline.controller;

import io.towline.controller.engine.PendingImageListener;
import io.towline.raft.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What the controller needs from the quorum below it.
 *
 * @param bootstrapBatches the data batches that formatting stored
 * @param kraftVersion the finalized {@code kraft.version}
 */
public record QuorumAccess(
    ReplicatedLog log,
    PendingImageListener pendingImages,
    Supplier<ByteBuffer> bootstrapBatches,
    IntSupplier kraftVersion) {}
