package io.towline.broker.quota;

import io.towline.network.RequestMemory;
import io.towline.protocol.FileLease;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;

/** The memory of a Fetch whose response is also limited by its client's quota. */
record QuotaLimitedMemory(RequestMemory delegate, IntSupplier quotaAllowanceBytes)
    implements RequestMemory {
  @Override
  public int getResponseAllowanceBytes() {
    return Math.min(delegate.getResponseAllowanceBytes(), quotaAllowanceBytes.getAsInt());
  }

  @Override
  public void reserve(long sizeBytes) {
    delegate.reserve(sizeBytes);
  }

  @Override
  public void release(long sizeBytes) {
    delegate.release(sizeBytes);
  }

  @Override
  public void reserveResult(long sizeBytes) {
    delegate.reserveResult(sizeBytes);
  }

  @Override
  public void setConnectionStateBytes(long sizeBytes) {
    delegate.setConnectionStateBytes(sizeBytes);
  }

  @Override
  public ByteBuffer allocateResponseBuffer(int capacity) {
    return delegate.allocateResponseBuffer(capacity);
  }

  @Override
  public ByteBuffer allocateLargeBatchBuffer(int capacity) {
    return delegate.allocateLargeBatchBuffer(capacity);
  }

  @Override
  public boolean canSendFiles() {
    return delegate.canSendFiles();
  }

  @Override
  public void replaceLastBuffer(FileLease lease) {
    delegate.replaceLastBuffer(lease);
  }

  @Override
  public long getLimitBytes() {
    return delegate.getLimitBytes();
  }

  @Override
  public void setCancellation(Runnable cancellation) {
    delegate.setCancellation(cancellation);
  }

  @Override
  public void setCloseListener(Runnable listener) {
    delegate.setCloseListener(listener);
  }
}
