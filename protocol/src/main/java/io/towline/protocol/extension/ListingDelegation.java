package io.towline.protocol.extension;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A coordinator's request that the receiver lists one partition in its place. It travels as a state
 * filter of ListGroups or ListTransactions. The receiver accepts it by an entry whose id is that
 * state. An earlier release finds no entry in such a state, and so refuses.
 *
 * @param clientHash the hash of the id of the client whose listing the request serves
 */
public record ListingDelegation(int clientHash, int partitionIndex) {
  private static final String PREFIX = ListingSelectors.PREFIX + "delegation-";
  private static final Pattern STATE = Pattern.compile(PREFIX + "([0-9]{1,9})-([0-9]{1,9})");

  public static List<ListingDelegation> decodeAll(List<String> states) {
    return states.stream().flatMap(state -> decode(state).stream()).distinct().toList();
  }

  public String encode() {
    return PREFIX + clientHash + "-" + partitionIndex;
  }

  private static Optional<ListingDelegation> decode(String state) {
    Matcher matcher = STATE.matcher(state);
    return matcher.matches()
        ? Optional.of(
            new ListingDelegation(
                Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))))
        : Optional.empty();
  }
}
