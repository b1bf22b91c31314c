package io.towline.simulator.cluster;

import io.netty.channel.EventLoop;
import io.netty.util.AttributeMap;
import io.towline.network.Connection;

/**
 * The server's view of a simulated socket. It always appears open, as if the FIN of a client that
 * has timed out were delayed too.
 */
record SocketConnection(long openTimeMs, AttributeMap attributes) implements Connection {
  @Override
  public long getOpenTimeMs() {
    return openTimeMs;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void addCloseListener(Runnable listener) {
    throw createSocketError();
  }

  @Override
  public void moveTo(EventLoop eventLoop) {
    throw createSocketError();
  }

  @Override
  public void setNextRequestListener(Runnable listener) {
    throw createSocketError();
  }

  @Override
  public void throttle(int durationMs) {
    throw createSocketError();
  }

  @Override
  public long getUnacknowledgedBytes() {
    throw createSocketError();
  }

  @Override
  public long getRoundTripMicros() {
    throw createSocketError();
  }

  @Override
  public void close() {
    throw createSocketError();
  }

  private static IllegalStateException createSocketError() {
    return new IllegalStateException("The handler needs a real socket");
  }
}
