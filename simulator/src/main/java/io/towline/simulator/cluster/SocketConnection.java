package io.towline.simulator.cluster;

import io.netty.channel.EventLoop;
import io.netty.util.AttributeMap;
import io.netty.util.DefaultAttributeMap;
import io.towline.network.Connection;
import io.towline.simulator.engine.Call;
import java.util.concurrent.Executor;

/**
 * The server's view of a simulated socket. It always appears open, as if the FIN of a client that
 * has timed out were delayed too.
 */
final class SocketConnection implements Connection {
  private final AttributeMap attributes = new DefaultAttributeMap();
  private final long openTimeMs;
  private final Executor thread;
  private Call currentCall;

  SocketConnection(Call firstCall, Executor thread) {
    this.thread = thread;
    openTimeMs = firstCall.getOpenTimeMs();
    currentCall = firstCall;
  }

  void setCurrentCall(Call call) {
    currentCall = call;
  }

  @Override
  public AttributeMap attributes() {
    return attributes;
  }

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
    // It never closes.
  }

  @Override
  public void moveTo(EventLoop eventLoop) {
    throw createSocketError();
  }

  @Override
  public void setNextRequestListener(Runnable listener) {
    currentCall.setNextRequestListener(() -> thread.execute(listener));
  }

  @Override
  public void throttle(int durationMs) {
    // A simulated socket carries one request at a time, so none can overtake the current one.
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
    currentCall.resetConnection();
  }

  private static IllegalStateException createSocketError() {
    return new IllegalStateException("The handler needs a real socket");
  }
}
