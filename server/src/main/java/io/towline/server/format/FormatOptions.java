package io.towline.server.format;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.VoterAddresses;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What {@code towline format} writes.
 *
 * @param initialVoters the voters of {@link QuorumKind#INITIAL_CONTROLLERS}; empty otherwise
 */
public record FormatOptions(
    String clusterId,
    MetadataVersion metadataVersion,
    Map<String, Short> featureLevels,
    List<UserScramCredentialRecord> credentials,
    QuorumKind quorumKind,
    List<InitialVoter> initialVoters,
    boolean skipsFormatted) {
  /** How the node learns the first voter set. */
  public enum QuorumKind {
    STATIC,
    STANDALONE,
    INITIAL_CONTROLLERS,
    NO_INITIAL_CONTROLLERS
  }

  /** One entry of {@code --initial-controllers}. */
  public record InitialVoter(int id, InetSocketAddress address, Uuid directoryId) {
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9})@(.+):([\\w-]{22})");

    static InitialVoter parse(String text) {
      Matcher matcher = SYNTAX.matcher(text.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException("expected ID@HOST:PORT:DIRECTORY_ID");
      }
      Uuid directoryId = Uuid.parse(matcher.group(3));
      if (directoryId.isReserved()) {
        throw new IllegalArgumentException(
            "the directory id is reserved; create one with towline random-uuid");
      }
      return new InitialVoter(
          Integer.parseInt(matcher.group(1)),
          VoterAddresses.parseAddress(matcher.group(2)),
          directoryId);
    }
  }

  /**
   * Returns the options for a static quorum at the latest versions that leave formatted directories
   * alone.
   */
  public static FormatOptions createDefault(String clusterId) {
    return new FormatOptions(
        clusterId, MetadataVersion.LATEST, Map.of(), List.of(), QuorumKind.STATIC, List.of(), true);
  }
}
