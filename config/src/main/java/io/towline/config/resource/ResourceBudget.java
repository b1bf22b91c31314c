package io.towline.config.resource;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** The memory and the file descriptors of one node, by owner. Thread-safe. */
public final class ResourceBudget {
  /** The metadata and a broker's replicas get the fifth of the heap that the pools leave. */
  public static final int METADATA_SHARE_DIVISOR = 5;

  /** For the JVM, event loops, the HTTP listener, the metadata log and write-ahead logs. */
  private static final int MAX_FIXED_DESCRIPTORS = 640;

  private static final int MAX_PEER_DESCRIPTORS = 4096;

  /** An idle connection holds 2 KiB of heap, and several times that with TLS. */
  private static final int HEAP_BYTES_PER_CONNECTION = 24 << 10;

  /** A TLS handshake in progress holds about twice as much as an idle TLS connection. */
  private static final int HEAP_BYTES_PER_HANDSHAKE = 256 << 10;

  private final Map<MemoryOwner, MemoryPool> pools = new EnumMap<>(MemoryOwner.class);
  private final long heapBytes;
  private final int sharedDescriptorCount;
  private final long maxConnectionCount;
  private final int maxHandshakeCount;
  private volatile int segmentDescriptorCount;

  public ResourceBudget(long heapBytes, long directBytes, int descriptorCount) {
    for (MemoryOwner owner : MemoryOwner.values()) {
      pools.put(owner, new MemoryPool(owner.computeLimitBytes(heapBytes, directBytes)));
    }
    this.heapBytes = heapBytes;
    maxConnectionCount = heapBytes / HEAP_BYTES_PER_CONNECTION;
    maxHandshakeCount = Math.clamp(heapBytes / HEAP_BYTES_PER_HANDSHAKE, 1, Integer.MAX_VALUE);
    sharedDescriptorCount = descriptorCount - Math.min(descriptorCount / 2, MAX_FIXED_DESCRIPTORS);
  }

  /** Creates a budget from -Xmx, -XX:MaxDirectMemorySize and RLIMIT_NOFILE. */
  public static ResourceBudget createForProcess() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long directBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    // MaxDirectMemorySize=0, the default, means the size of the heap.
    return new ResourceBudget(
        heapBytes,
        directBytes == 0 ? heapBytes : directBytes,
        Math.clamp(descriptorCount, 0, Integer.MAX_VALUE));
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public MemoryPool getPool(MemoryOwner owner) {
    return Objects.requireNonNull(pools.get(owner));
  }

  /**
   * Sets aside descriptors for the open segment files of all data directories together, in place of
   * any earlier reservation.
   *
   * @return {@code requestedCount}, or a quarter of the shared descriptors if that is less
   */
  public int reserveSegmentDescriptors(long requestedCount) {
    int count = Math.clamp(requestedCount, 1, Math.max(1, sharedDescriptorCount / 4));
    segmentDescriptorCount = count;
    return count;
  }

  /** Returns the number of descriptors that only connections between nodes may use. */
  public int getPeerDescriptorCount() {
    return Math.min(sharedDescriptorCount / 8, MAX_PEER_DESCRIPTORS);
  }

  /** Returns the number of TLS handshakes that one listener may have in progress. */
  public int getMaxHandshakeCount() {
    return maxHandshakeCount;
  }

  /** Returns the number of descriptors that remain for accepted connections and fit the heap. */
  public int getClientDescriptorCount() {
    int remainingCount = sharedDescriptorCount - segmentDescriptorCount - getPeerDescriptorCount();
    return (int) Math.min(remainingCount, maxConnectionCount);
  }
}
