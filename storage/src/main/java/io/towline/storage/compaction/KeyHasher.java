package io.towline.storage.compaction;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * Computes SipHash-2-4 with 128 bits of output. Producers choose the record keys and a collision
 * removes a record, so the function depends on a secret that never leaves this object.
 */
public final class KeyHasher {
  private static final SecureRandom SECRETS = new SecureRandom();
  private static final int COMPRESSION_ROUND_COUNT = 2;
  private static final int FINALIZATION_ROUND_COUNT = 4;

  private final long firstSecret;
  private final long secondSecret;
  private long v0;
  private long v1;
  private long v2;
  private long v3;
  private long high;
  private long low;

  public KeyHasher() {
    this(SECRETS.nextLong(), SECRETS.nextLong());
  }

  KeyHasher(long firstSecret, long secondSecret) {
    this.firstSecret = firstSecret;
    this.secondSecret = secondSecret;
  }

  /** Hashes the remainder of {@code key}, which must be big-endian, without changing it. */
  public void hashKey(ByteBuffer key) {
    v0 = firstSecret ^ 0x736f6d6570736575L;
    v1 = secondSecret ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = firstSecret ^ 0x6c7967656e657261L;
    v3 = secondSecret ^ 0x7465646279746573L;
    int index = key.position();
    for (; index <= key.limit() - Long.BYTES; index += Long.BYTES) {
      addWord(Long.reverseBytes(key.getLong(index)));
    }
    long lastWord = (long) key.remaining() << (Long.SIZE - Byte.SIZE);
    for (int shift = 0; index < key.limit(); index++, shift += Byte.SIZE) {
      lastWord |= Byte.toUnsignedLong(key.get(index)) << shift;
    }
    addWord(lastWord);
    v2 ^= 0xee;
    runRounds(FINALIZATION_ROUND_COUNT);
    low = v0 ^ v1 ^ v2 ^ v3;
    v1 ^= 0xdd;
    runRounds(FINALIZATION_ROUND_COUNT);
    high = v0 ^ v1 ^ v2 ^ v3;
  }

  public long getHigh() {
    return high;
  }

  public long getLow() {
    return low;
  }

  private void addWord(long word) {
    v3 ^= word;
    runRounds(COMPRESSION_ROUND_COUNT);
    v0 ^= word;
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
    }
  }
}
