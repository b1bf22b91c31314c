package io.towline.protocol;

/** Accounts for memory before it is allocated, and refuses it with an unchecked exception. */
@FunctionalInterface
public interface MemoryMeter {
  MemoryMeter UNLIMITED = _ -> {};

  void reserve(long sizeBytes);
}
