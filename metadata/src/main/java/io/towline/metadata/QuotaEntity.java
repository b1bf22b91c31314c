package io.towline.metadata;

import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.Comparator;
import java.util.List;

/** The clients that a quota applies to. {@code parts} is sorted by entity type. */
public record QuotaEntity(List<QuotaEntityPart> parts) {
  public static final String USER = "user";
  public static final String CLIENT_ID = "client-id";
  public static final String IP = "ip";
  public static final List<String> TYPES = List.of(USER, CLIENT_ID, IP);

  public QuotaEntity {
    parts =
        parts.size() < 2
            ? List.copyOf(parts)
            : parts.stream().sorted(Comparator.comparing(QuotaEntityPart::entityType)).toList();
  }
}
