package io.towline.codegen;

/** An inclusive range of versions. */
record Versions(int first, int last) {
  static final int NEVER = Short.MAX_VALUE;

  Versions intersect(Versions other) {
    return new Versions(Math.max(first, other.first), Math.min(last, other.last));
  }

  boolean isEmpty() {
    return first > last;
  }

  boolean covers(Versions other) {
    return first <= other.first && last >= other.last;
  }

  /**
   * Returns a Java expression that tests {@code version}, which is known to be in {@code outer}.
   */
  String formatCondition(Versions outer) {
    if (intersect(outer).isEmpty()) {
      return "false";
    }
    if (first <= outer.first) {
      return last >= outer.last ? "true" : "version <= " + last;
    }
    return "version >= " + first + (last >= outer.last ? "" : " && version <= " + last);
  }
}
