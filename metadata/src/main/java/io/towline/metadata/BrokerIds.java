package io.towline.metadata;

/** Operations on short lists of broker ids, such as replicas and ISRs. */
public final class BrokerIds {
  @SuppressWarnings("MutablePublicArray") // An empty array cannot be modified.
  public static final int[] NONE = new int[0];

  private BrokerIds() {}

  /** Returns the first index of {@code brokerId}, or -1. */
  public static int indexOf(int[] brokerIds, int brokerId) {
    for (int index = 0; index < brokerIds.length; index++) {
      if (brokerIds[index] == brokerId) {
        return index;
      }
    }
    return -1;
  }

  public static boolean contains(int[] brokerIds, int brokerId) {
    return indexOf(brokerIds, brokerId) >= 0;
  }

  public static boolean containsAll(int[] brokerIds, int[] members) {
    for (int member : members) {
      if (!contains(brokerIds, member)) {
        return false;
      }
    }
    return true;
  }

  public static boolean hasDuplicates(int[] brokerIds) {
    for (int index = 1; index < brokerIds.length; index++) {
      if (indexOf(brokerIds, brokerIds[index]) < index) {
        return true;
      }
    }
    return false;
  }
}
