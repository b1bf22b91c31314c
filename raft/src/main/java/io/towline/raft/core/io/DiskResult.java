package io.towline.raft.core.io;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The completion of the oldest {@code taskCount} tasks. Their writes are durable.
 *
 * @param reads the bytes of each read task, in order
 * @param logStartOffset the result of a retention task, or -1
 */
public record DiskResult(int taskCount, List<ByteBuffer> reads, long logStartOffset) {}
