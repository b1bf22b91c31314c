package io.towline.network;

/** An inclusive range of API versions. */
public record VersionRange(int min, int max) {
  public static final VersionRange ALL = new VersionRange(0, Short.MAX_VALUE);

  public static VersionRange atLeast(int min) {
    return new VersionRange(min, Short.MAX_VALUE);
  }

  public VersionRange intersect(VersionRange other) {
    int commonMin = Math.max(min, other.min);
    int commonMax = Math.min(max, other.max);
    return new VersionRange(commonMin, commonMax);
  }

  public boolean isEmpty() {
    return min > max;
  }

  public boolean contains(int version) {
    return version >= min && version <= max;
  }
}
