package io.towline.metadata;

import io.towline.protocol.Uuid;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Numbers the log directories, so that a replica stores two bytes instead of sixteen. The images
 * that descend from one snapshot share it, and it has an entry for each directory that a partition
 * has named since. Thread-safe.
 */
final class DirectoryCodes {
  private static final int HINT_COUNT = 4096;

  private final Map<Uuid, Integer> codes = new ConcurrentHashMap<>();

  /**
   * The code last used with a broker id, which is checked, so races and collisions are harmless.
   */
  private final int[] hints = new int[HINT_COUNT];

  private volatile Uuid[] ids = new Uuid[8];

  Uuid getId(int code) {
    return ids[code];
  }

  int getCode(int brokerId, Uuid directoryId) {
    int hintIndex = brokerId & (HINT_COUNT - 1);
    int code = hints[hintIndex];
    Uuid[] knownIds = ids;
    if (code >= knownIds.length || !directoryId.equals(knownIds[code])) {
      Integer knownCode = codes.get(directoryId);
      code = knownCode != null ? knownCode : addDirectory(directoryId);
      hints[hintIndex] = code;
    }
    return code;
  }

  private synchronized int addDirectory(Uuid directoryId) {
    int code = codes.getOrDefault(directoryId, codes.size());
    Uuid[] nextIds = code < ids.length ? ids : Arrays.copyOf(ids, 2 * code);
    nextIds[code] = directoryId;
    ids = nextIds;
    codes.put(directoryId, code);
    return code;
  }
}
