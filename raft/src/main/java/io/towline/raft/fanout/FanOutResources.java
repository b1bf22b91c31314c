package io.towline.raft.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.towline.config.Config;
import io.towline.network.MetadataPriority;
import io.towline.network.Network;
import io.towline.raft.QuorumSettings;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The threads and the memory of a {@link FanOut}.
 *
 * @param liveThreads serve the tail, and never wait for the disk
 * @param catchUpThreads serve snapshots and old log; as many as {@code liveThreads}
 * @param bufferFactory allocates an unpooled buffer with a fixed capacity in bytes
 */
public record FanOutResources(
    List<FanOutThread> liveThreads,
    List<FanOutThread> catchUpThreads,
    IntFunction<ByteBuf> bufferFactory) {
  private static final int MAX_DEFAULT_THREAD_COUNT = 8;

  /** Starts the event loops of a server process, which end with {@code network}. */
  public static FanOutResources startEventLoops(Config config, Network network) {
    int threadCount =
        config
            .find(QuorumSettings.FAN_OUT_THREADS)
            .orElse(
                Math.clamp(
                    Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREAD_COUNT));
    return startEventLoops(network, threadCount);
  }

  /** Starts {@code threadCount} event loops of each kind. */
  public static FanOutResources startEventLoops(Network network, int threadCount) {
    EventLoopGroup liveLoops = network.createEventLoops("raft-fan-out", threadCount);
    liveLoops.forEach(loop -> loop.execute(MetadataPriority::applyToCurrentThread));
    return new FanOutResources(
        wrapLoops(liveLoops, threadCount),
        wrapLoops(network.createEventLoops("raft-catch-up", threadCount), threadCount),
        FanOutResources::allocateOffHeap);
  }

  static ByteBuf allocateOffHeap(int capacityBytes) {
    return Unpooled.directBuffer(capacityBytes, capacityBytes);
  }

  private static List<FanOutThread> wrapLoops(EventLoopGroup eventLoops, int threadCount) {
    return Stream.<FanOutThread>generate(() -> new EventLoopThread(eventLoops.next()))
        .limit(threadCount)
        .toList();
  }
}
