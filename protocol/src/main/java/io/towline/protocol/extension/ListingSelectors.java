package io.towline.protocol.extension;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits one broker's ListGroups or ListTransactions at another to some coordinator partitions. The
 * selectors travel as state filters.
 *
 * @param clientHash the hash of the id of the client whose listing the request serves
 * @param mayReceiverBeUnknown whether the client's broker list may lack the receiver
 */
public record ListingSelectors(
    List<Integer> partitionIndexes, int clientHash, boolean mayReceiverBeUnknown) {
  static final String PREFIX = "towline-partition-";
  private static final String CLIENT_PREFIX = PREFIX + "client-";
  private static final String RETURNED = PREFIX + "returned";

  /**
   * Release 0.4.0 sends a state with this suffix in place of {@link #RETURNED} if the list lacks
   * the receiver.
   */
  private static final String FORWARD_SUFFIX = "-forward";

  public static ListingSelectors decode(List<String> states) {
    return new ListingSelectors(
        parseNumbers(states, PREFIX),
        parseNumbers(states, CLIENT_PREFIX).stream().findFirst().orElse(0),
        states.stream()
            .anyMatch(state -> state.equals(RETURNED) || state.endsWith(FORWARD_SUFFIX)));
  }

  /** Returns {@code states} without any selector. */
  public static List<String> removeFrom(List<String> states) {
    return states.stream().filter(state -> !state.startsWith(PREFIX)).toList();
  }

  public List<String> encode() {
    var states = new ArrayList<>(List.of(CLIENT_PREFIX + clientHash));
    partitionIndexes.forEach(index -> states.add(PREFIX + index));
    if (mayReceiverBeUnknown) {
      states.add(RETURNED);
    }
    return states;
  }

  private static List<Integer> parseNumbers(List<String> states, String prefix) {
    return states.stream()
        .filter(state -> state.startsWith(prefix))
        .map(state -> state.substring(prefix.length()))
        .filter(digits -> digits.matches("[0-9]{1,9}"))
        .map(Integer::valueOf)
        .distinct()
        .toList();
  }
}
