package io.towline.network.transport.memory;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state of a channel's unsent output, which changes whenever the socket accepts bytes.
 *
 * @param messageHash the identity of the message that is being written
 * @param writtenBytes the part of that message that the socket has accepted
 * @param pendingBytes the size of all queued messages, which tells recycled ones apart
 */
public record WritePosition(int messageHash, long writtenBytes, long pendingBytes) {
  /** Returns null if {@code channel} is closed or has no output. Call it on its event loop. */
  public static @Nullable WritePosition findPosition(Channel channel) {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    return output == null || output.totalPendingWriteBytes() == 0
        ? null
        : new WritePosition(
            System.identityHashCode(output.current()),
            output.currentProgress(),
            output.totalPendingWriteBytes());
  }
}
