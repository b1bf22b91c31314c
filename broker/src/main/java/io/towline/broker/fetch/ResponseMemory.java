package io.towline.broker.fetch;

import io.towline.network.Exchange;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the record bytes of responses that their fetchers have not read yet, and shrinks further
 * responses as that grows, down to one batch each. Thread-safe.
 */
public final class ResponseMemory {
  /** Smaller responses fit a socket's buffer, and counting them would cost more than they do. */
  private static final int MIN_COUNTED_BYTES = 64 << 10;

  private static final long TOTAL_BYTES = 256 << 20;
  private static final int FREE_SHARE_DIVISOR = 4;

  private final int maxResponseBytes;
  private final AtomicLong unsentBytes = new AtomicLong();

  public ResponseMemory(int maxResponseBytes) {
    this.maxResponseBytes = maxResponseBytes;
  }

  /** Sends {@code response}, which counts until the kernel has taken it. */
  public void send(Exchange<FetchRequest, FetchResponse> exchange, FetchResponse response) {
    long sizeBytes = countRecordBytes(response);
    if (sizeBytes >= MIN_COUNTED_BYTES) {
      unsentBytes.addAndGet(sizeBytes);
      exchange.setWriteListener(() -> unsentBytes.addAndGet(-sizeBytes));
    }
    exchange.sendResponse(response);
  }

  int getMaxResponseBytes() {
    return Math.clamp((TOTAL_BYTES - unsentBytes.get()) / FREE_SHARE_DIVISOR, 0, maxResponseBytes);
  }

  public static int countRecordBytes(FetchResponse response) {
    int sizeBytes = 0;
    for (FetchResponse.Topic topic : response.responses()) {
      for (FetchResponse.Partition partition : topic.partitions()) {
        sizeBytes += partition.records() == null ? 0 : partition.records().sizeBytes();
      }
    }
    return sizeBytes;
  }
}
