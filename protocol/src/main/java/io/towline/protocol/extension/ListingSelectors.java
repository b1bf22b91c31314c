package io.towline.protocol.extension;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits one broker's ListGroups or ListTransactions at another to some coordinator partitions. The
 * selectors travel as state filters.
 *
 * @param clientHash the hash of the id of the client whose listing the request serves
 * @param hasReceiverReturned whether the receiver was unfenced lately
 * @param hasCurrentBrokers whether the client has got its list of brokers since then
 * @param senderId the sender's broker id, or -1 from release 0.3.0
 */
public record ListingSelectors(
    List<Integer> partitionIndexes,
    int clientHash,
    boolean hasReceiverReturned,
    boolean hasCurrentBrokers,
    int senderId,
    Purpose purpose) {
  public enum Purpose {
    /** The sender has coordinated the partitions, and needs those that the listing may lack. */
    QUERY,
    /** The sender promises to list the partitions, and needs no entries now. */
    CLAIM,
    /** The client may not know the receiver, so the sender needs the receiver's whole share. */
    FORWARD,
    /** A {@link #FORWARD} from the sender's only connection that lists with the client id. */
    EXCLUSIVE_FORWARD
  }

  private static final String PREFIX = "towline-partition-";
  private static final String CLIENT_PREFIX = PREFIX + "client-";
  private static final String RETURNED = PREFIX + "returned";
  private static final String CURRENT_BROKERS = PREFIX + "current-brokers";
  private static final String SENDER_PREFIX = PREFIX + "sender-";
  private static final String CLAIM = PREFIX + "claim";
  private static final String FORWARD = PREFIX + "forward";
  private static final String EXCLUSIVE_FORWARD = PREFIX + "exclusive-forward";

  public static ListingSelectors createClaim(List<Integer> partitionIndexes, int senderId) {
    return new ListingSelectors(partitionIndexes, 0, false, false, senderId, Purpose.CLAIM);
  }

  /** Release 0.3.0 takes it for a query of {@code ledIndexes}. */
  public static ListingSelectors createForward(
      List<Integer> ledIndexes, int clientHash, int senderId, boolean isExclusive) {
    Purpose purpose = isExclusive ? Purpose.EXCLUSIVE_FORWARD : Purpose.FORWARD;
    return new ListingSelectors(ledIndexes, clientHash, false, false, senderId, purpose);
  }

  public static ListingSelectors decode(List<String> states) {
    return new ListingSelectors(
        parseNumbers(states, PREFIX),
        parseNumbers(states, CLIENT_PREFIX).stream().findFirst().orElse(0),
        states.contains(RETURNED),
        states.contains(CURRENT_BROKERS),
        parseNumbers(states, SENDER_PREFIX).stream().findFirst().orElse(-1),
        parsePurpose(states));
  }

  /** Returns {@code states} without any selector. */
  public static List<String> removeFrom(List<String> states) {
    return states.stream().filter(state -> !state.startsWith(PREFIX)).toList();
  }

  public List<String> encode() {
    var states = new ArrayList<>(List.of(CLIENT_PREFIX + clientHash, SENDER_PREFIX + senderId));
    partitionIndexes.forEach(index -> states.add(PREFIX + index));
    if (hasReceiverReturned) {
      states.add(RETURNED);
    }
    if (hasCurrentBrokers) {
      states.add(CURRENT_BROKERS);
    }
    switch (purpose) {
      case QUERY -> {}
      case CLAIM -> states.add(CLAIM);
      case FORWARD -> states.add(FORWARD);
      case EXCLUSIVE_FORWARD -> states.add(EXCLUSIVE_FORWARD);
    }
    return states;
  }

  private static Purpose parsePurpose(List<String> states) {
    if (states.contains(CLAIM)) {
      return Purpose.CLAIM;
    }
    if (states.contains(EXCLUSIVE_FORWARD)) {
      return Purpose.EXCLUSIVE_FORWARD;
    }
    return states.contains(FORWARD) ? Purpose.FORWARD : Purpose.QUERY;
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
