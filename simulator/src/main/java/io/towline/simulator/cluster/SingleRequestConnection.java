package io.towline.simulator.cluster;

import io.netty.channel.EventLoop;
import io.netty.util.AttributeMap;
import io.towline.network.Connection;

/**
 * The connection of a {@link SimulatedExchange}. It opens when its request arrives, so the
 * coordinators admit every delayed request, and only the producers' epochs protect the
 * transactions.
 */
record SingleRequestConnection(long openTimeMs, AttributeMap attributes) implements Connection {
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
    // The only request has already arrived, so there is no later one to discard.
  }

  private static IllegalStateException createSocketError() {
    return new IllegalStateException("The handler needs a real socket");
  }
}
