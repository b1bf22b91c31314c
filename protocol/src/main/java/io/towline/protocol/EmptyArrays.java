package io.towline.protocol;

/** Shared arrays of length zero. */
public final class EmptyArrays {
  public static final byte[] BYTES = {};
  public static final int[] INTS = {};
  public static final long[] LONGS = {};

  private EmptyArrays() {}
}
