package io.towline.network;

import io.towline.config.Setting;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The configured addresses of a static quorum, which both the listeners and the quorum need. */
public final class VoterAddresses {
  private static final Pattern ADDRESS = Pattern.compile("(?:\\w+://)?\\[?([\\w.:%-]+)]?:(\\d+)");
  private static final int MAX_PORT = 65_535;

  public static final Setting<Map<Integer, InetSocketAddress>> SETTING =
      Setting.defineList(
              "controller.quorum.voters", "", "The voters of a static quorum, as ID@HOST:PORT.")
          .map(VoterAddresses::parseVoters);

  private VoterAddresses() {}

  /**
   * Parses {@code HOST:PORT} without resolving the host.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static InetSocketAddress parseAddress(String text) {
    Matcher matcher = ADDRESS.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected HOST:PORT, found '%s'".formatted(text));
    }
    return InetSocketAddress.createUnresolved(
        matcher.group(1), (int) Setting.parseLong(matcher.group(2), 0, MAX_PORT));
  }

  private static Map<Integer, InetSocketAddress> parseVoters(List<String> entries) {
    var voters = new TreeMap<Integer, InetSocketAddress>();
    for (String entry : entries) {
      int separatorIndex = entry.indexOf('@');
      if (separatorIndex < 0) {
        throw new IllegalArgumentException("expected ID@HOST:PORT, found '%s'".formatted(entry));
      }
      int id = (int) Setting.parseLong(entry.substring(0, separatorIndex), 0, Integer.MAX_VALUE);
      if (voters.put(id, parseAddress(entry.substring(separatorIndex + 1))) != null) {
        throw new IllegalArgumentException("voter id %d is listed twice".formatted(id));
      }
    }
    return Collections.unmodifiableMap(voters);
  }
}
