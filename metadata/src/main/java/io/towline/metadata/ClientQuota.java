package io.towline.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The quota that applies to a client. Clients with equal {@code user} and {@code clientId} share
 * it.
 *
 * @param user null if the quota does not distinguish users
 * @param clientId null if the quota does not distinguish client ids
 */
public record ClientQuota(@Nullable String user, @Nullable String clientId, double value) {
  /** Beyond this length, a digest replaces the rest of {@code user} or {@code clientId}. */
  public static final int MAX_NAME_LENGTH = 256;

  /** How an entity selects one attribute of a client, from most to least specific. */
  private enum Match {
    EXACT,
    DEFAULT,
    ABSENT
  }

  /** Returns the most specific quota for {@code key}, where the user outranks the client id. */
  public static @Nullable ClientQuota find(
      Map<QuotaEntity, SortedMap<String, Double>> quotas,
      String user,
      String clientId,
      String key) {
    if (quotas.isEmpty()) {
      return null;
    }
    for (Match userMatch : Match.values()) {
      for (Match clientMatch : Match.values()) {
        var parts = new ArrayList<QuotaEntityPart>(2);
        addPart(parts, QuotaEntity.USER, user, userMatch);
        addPart(parts, QuotaEntity.CLIENT_ID, clientId, clientMatch);
        Double value =
            quotas.getOrDefault(new QuotaEntity(parts), Collections.emptySortedMap()).get(key);
        if (value != null) {
          return new ClientQuota(
              userMatch == Match.ABSENT ? null : shortenName(user),
              clientMatch == Match.ABSENT ? null : shortenName(clientId),
              value);
        }
      }
    }
    return null;
  }

  /** Accounts outlive their requests, and a client id can have 32,767 bytes. */
  public static String shortenName(String name) {
    return name.length() <= MAX_NAME_LENGTH
        ? name
        : name.substring(0, MAX_NAME_LENGTH) + UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  private static void addPart(List<QuotaEntityPart> parts, String type, String name, Match match) {
    if (match != Match.ABSENT) {
      parts.add(new QuotaEntityPart(type, match == Match.EXACT ? name : null));
    }
  }
}
