package io.towline.simulator.quorum;

import io.netty.channel.EventLoop;
import io.netty.util.AttributeMap;
import io.netty.util.DefaultAttributeMap;
import io.towline.network.Connection;
import io.towline.simulator.engine.Call;
import java.util.ArrayList;
import java.util.List;

/** The fan-out's view of a simulated socket. It stays open, as if a client's FIN were lost. */
final class FetchConnection implements Connection {
  private final AttributeMap attributes = new DefaultAttributeMap();
  private final List<Runnable> closeListeners = new ArrayList<>();
  private final Call firstCall;
  private boolean isOpen = true;

  FetchConnection(Call firstCall) {
    this.firstCall = firstCall;
  }

  @Override
  public AttributeMap attributes() {
    return attributes;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public long getOpenTimeMs() {
    return firstCall.getOpenTimeMs();
  }

  @Override
  public void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      firstCall.resetConnection();
      closeListeners.forEach(Runnable::run);
    }
  }

  @Override
  public long getUnacknowledgedBytes() {
    // The simulated network has no bandwidth limit.
    return 0;
  }

  @Override
  public long getRoundTripMicros() {
    return 0;
  }

  @Override
  public void moveTo(EventLoop eventLoop) {
    throw createUnusedError();
  }

  @Override
  public void setNextRequestListener(Runnable listener) {
    throw createUnusedError();
  }

  @Override
  public void throttle(int durationMs) {
    throw createUnusedError();
  }

  private static IllegalStateException createUnusedError() {
    return new IllegalStateException("The fan-out needs a real socket");
  }
}
