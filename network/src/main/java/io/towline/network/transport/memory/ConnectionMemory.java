package io.towline.network.transport.memory;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.network.MemoryLimitException;
import io.towline.network.RequestMemory;
import io.towline.protocol.FileLease;
import io.towline.protocol.MemoryMeter;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one connection holds of its class's {@link TrafficMemory}: frames and unsent responses,
 * which closing it frees, and the memory of handlers, which it does not. Thread-safe.
 */
public final class ConnectionMemory implements MemoryMeter {
  /** Holdings are rounded down to this, so that a small request touches no shared counter. */
  private static final long GRANULE_BYTES = 2048;

  /** Above a decoded vote, heartbeat, quorum Fetch or single ISR change. */
  private static final long MAX_CONTROL_REQUEST_BYTES = 8 << 10;

  private final Consumer<MemoryLimitException> evictionHandler;
  private final TrafficMemory largeBatchTraffic;
  private volatile TrafficMemory traffic;

  /** This connection's account in {@link #largeBatchTraffic}, from its first large batch on. */
  @GuardedBy("this")
  private @Nullable ConnectionMemory largeBatchAccount;

  @GuardedBy("this")
  private long reclaimableBytes;

  @GuardedBy("this")
  private long handlerBytes;

  /** The part of {@link #reclaimableBytes} that handlers keep between requests. */
  @GuardedBy("this")
  private long stateBytes;

  @GuardedBy("this")
  private long chargedBytes;

  @GuardedBy("this")
  private long chargedHandlerBytes;

  @GuardedBy("this")
  private boolean isClosed;

  // TrafficMemory reads these without this object's lock.
  private volatile long chargedReclaimableBytes;
  private volatile long progressNanos;
  private volatile long transferNanos;

  /** Guarded by the lock of {@link #traffic}. */
  long evictedBytes;

  /** The part that one request holds until it is answered. */
  public final class Reservation implements RequestMemory {
    private final boolean canSendFiles;

    @GuardedBy("ConnectionMemory.this")
    private long sizeBytes;

    @GuardedBy("ConnectionMemory.this")
    private long resultBytes;

    @GuardedBy("ConnectionMemory.this")
    private boolean isReleased;

    @GuardedBy("ConnectionMemory.this")
    private @Nullable Runnable cancellation;

    @GuardedBy("ConnectionMemory.this")
    private @Nullable Runnable closeListener;

    /** Belongs to the handler until it answers, so {@link #close} must not release it. */
    private @Nullable ResponseBuffers buffers;

    private Reservation(long sizeBytes, boolean canSendFiles) {
      this.sizeBytes = sizeBytes;
      this.canSendFiles = canSendFiles;
    }

    @Override
    public void reserve(long addedBytes) {
      synchronized (ConnectionMemory.this) {
        if (isClosed || isReleased) {
          throw new MemoryLimitException("the connection has closed");
        }
        resize(addedBytes);
      }
    }

    @Override
    public void release(long releasedBytes) {
      synchronized (ConnectionMemory.this) {
        resize(-Math.min(releasedBytes, sizeBytes));
      }
    }

    @Override
    public void reserveResult(long addedBytes) {
      synchronized (ConnectionMemory.this) {
        if (sizeBytes + addedBytes > MAX_CONTROL_REQUEST_BYTES) {
          traffic.requireResponseHeadroom(chargedHandlerBytes - resultBytes);
        }
        reserve(addedBytes);
        resultBytes += addedBytes;
      }
    }

    @Override
    public void setConnectionStateBytes(long nextBytes) {
      synchronized (ConnectionMemory.this) {
        if (!isClosed) {
          update(nextBytes - stateBytes, 0);
          stateBytes = nextBytes;
        }
      }
    }

    /**
     * Raises the reservation to the size of the whole response's objects, or throws as {@link
     * #reserve} does.
     */
    public void reserveResponse(long responseBytes) {
      synchronized (ConnectionMemory.this) {
        long addedBytes = responseBytes - sizeBytes;
        if (addedBytes > 0) {
          reserve(addedBytes);
          resultBytes += addedBytes;
        }
      }
    }

    /** Releases what it has reserved for the response's objects, and returns its former size. */
    public long releaseResponse() {
      synchronized (ConnectionMemory.this) {
        long formerBytes = sizeBytes;
        if (resultBytes > 0) {
          release(resultBytes);
          resultBytes = 0;
        }
        return formerBytes;
      }
    }

    @Override
    public ByteBuffer allocateResponseBuffer(int capacity) {
      reserve(capacity);
      return getOrCreateBuffers().allocateBuffer(capacity, null);
    }

    @Override
    public ByteBuffer allocateLargeBatchBuffer(int capacity) {
      ConnectionMemory account = reserveLargeBatch(capacity);
      return getOrCreateBuffers().allocateBuffer(capacity, account);
    }

    private ResponseBuffers getOrCreateBuffers() {
      if (buffers == null) {
        buffers = new ResponseBuffers();
      }
      return buffers;
    }

    @Override
    public boolean canSendFiles() {
      return canSendFiles;
    }

    @Override
    public void replaceLastBuffer(FileLease lease) {
      release(requireNonNull(buffers).replaceLastBuffer(lease));
    }

    @Override
    public long getLimitBytes() {
      return traffic.getPool().getLimitBytes();
    }

    @Override
    public int getResponseAllowanceBytes() {
      return traffic.getResponseAllowanceBytes();
    }

    @Override
    public void setCancellation(Runnable action) {
      synchronized (ConnectionMemory.this) {
        if (cancellation == null) {
          update(sizeBytes, -sizeBytes);
        }
        cancellation = action;
      }
    }

    @Override
    public void setCloseListener(Runnable listener) {
      synchronized (ConnectionMemory.this) {
        closeListener = listener;
      }
    }

    /**
     * Throws {@link MemoryLimitException} if this decoded request would take memory that responses
     * need. A controller answers its waiting requests only once the voters have fetched.
     */
    public void requireResponseHeadroom() {
      synchronized (ConnectionMemory.this) {
        if (sizeBytes > MAX_CONTROL_REQUEST_BYTES) {
          traffic.requireResponseHeadroom(chargedHandlerBytes);
        }
      }
    }

    public @Nullable ResponseBuffers findBuffers() {
      return buffers;
    }

    /** Call it only after the handler has answered. */
    public void releaseBuffers() {
      if (buffers != null) {
        buffers.release();
        buffers = null;
      }
    }

    public void cancel() {
      Runnable action;
      synchronized (ConnectionMemory.this) {
        action = cancellation == null ? closeListener : cancellation;
      }
      if (action != null) {
        action.run();
      }
    }

    /** Releases all but {@code retainedBytes}, which pass to the connection. */
    public void close(long retainedBytes) {
      synchronized (ConnectionMemory.this) {
        isReleased = true;
        long reclaimable = cancellation == null ? 0 : sizeBytes;
        update(retainedBytes - reclaimable, reclaimable - sizeBytes);
        sizeBytes = 0;
        cancellation = null;
        closeListener = null;
        if (chargedBytes > 0) {
          progressNanos = traffic.getNowNanos();
        }
      }
    }

    @GuardedBy("ConnectionMemory.this")
    private void resize(long deltaBytes) {
      update(cancellation == null ? 0 : deltaBytes, cancellation == null ? deltaBytes : 0);
      sizeBytes += deltaBytes;
    }
  }

  /** {@code evictionHandler} closes the connection later. It runs on any thread, under a lock. */
  public ConnectionMemory(TrafficMemory traffic, Consumer<MemoryLimitException> evictionHandler) {
    this(traffic, traffic, evictionHandler);
  }

  /** The same, where {@code largeBatchTraffic} counts a follower's large batches. */
  public ConnectionMemory(
      TrafficMemory traffic,
      TrafficMemory largeBatchTraffic,
      Consumer<MemoryLimitException> evictionHandler) {
    this.largeBatchTraffic = largeBatchTraffic;
    this.traffic = traffic;
    this.evictionHandler = evictionHandler;
    transferNanos = traffic.getNowNanos() - 1;
    traffic.addAccount(this);
  }

  @Override
  public synchronized void reserve(long sizeBytes) {
    update(sizeBytes, 0);
  }

  public synchronized void release(long sizeBytes) {
    update(-sizeBytes, 0);
  }

  /** Hands {@code frameBytes}, which the connection holds, to a new request. */
  public synchronized Reservation openReservation(long frameBytes, boolean canSendFiles) {
    update(-frameBytes, frameBytes);
    return new Reservation(frameBytes, canSendFiles);
  }

  public boolean isBacklogged() {
    return traffic.isBacklogged();
  }

  /**
   * Moves the connection and all that it holds to another class, or throws as a reservation does.
   */
  public synchronized void moveTo(TrafficMemory target) {
    if (!isClosed) {
      target.reserve(this, chargedBytes, chargedBytes);
      traffic.removeAccount(this);
      traffic.getPool().release(chargedBytes);
      traffic.addHandlerBytes(-chargedHandlerBytes);
      traffic = target;
      target.addHandlerBytes(chargedHandlerBytes);
      target.addAccount(this);
    }
  }

  /** Refuses handlers further memory. Their reservations count until they are closed. */
  public synchronized void close() {
    isClosed = true;
    update(-stateBytes, 0);
    stateBytes = 0;
    traffic.removeAccount(this);
    if (largeBatchAccount != null) {
      largeBatchAccount.close();
    }
  }

  /** Notes that the peer has received further bytes of a response. */
  public synchronized void recordSentBytes() {
    progressNanos = traffic.getNowNanos();
    if (largeBatchAccount != null) {
      largeBatchAccount.recordSentBytes();
    }
  }

  /** Notes that a client's request or response is incomplete, and has started or advanced. */
  public void recordClientTransfer() {
    transferNanos = traffic.getNowNanos();
  }

  /** Returns the account that now holds {@code sizeBytes}, or throws as a reservation does. */
  private synchronized ConnectionMemory reserveLargeBatch(int sizeBytes) {
    if (isClosed) {
      throw new MemoryLimitException("the connection has closed");
    }
    if (largeBatchAccount == null) {
      largeBatchAccount = new ConnectionMemory(largeBatchTraffic, evictionHandler);
    }
    largeBatchAccount.reserve(sizeBytes);
    return largeBatchAccount;
  }

  public synchronized boolean isCharged() {
    return chargedBytes > 0;
  }

  long getReclaimableBytes() {
    return chargedReclaimableBytes;
  }

  /** Returns when the connection last held nothing, had a request answered or sent bytes. */
  long getProgressNanos() {
    return progressNanos;
  }

  /** Returns the time of the last {@link #recordClientTransfer}, or one before the construction. */
  long getTransferNanos() {
    return transferNanos;
  }

  public void evict(MemoryLimitException reason) {
    evictionHandler.accept(reason);
  }

  /** Changes nothing if it throws {@link MemoryLimitException}, which only growth can cause. */
  @GuardedBy("this")
  private void update(long reclaimableDelta, long handlerDelta) {
    long totalBytes = roundDown(reclaimableBytes + handlerBytes + reclaimableDelta + handlerDelta);
    if (totalBytes > chargedBytes) {
      traffic.reserve(this, totalBytes - chargedBytes, totalBytes);
      if (chargedBytes == 0) {
        progressNanos = traffic.getNowNanos();
      }
    } else if (totalBytes < chargedBytes) {
      traffic.getPool().release(chargedBytes - totalBytes);
    }
    reclaimableBytes += reclaimableDelta;
    handlerBytes += handlerDelta;
    if (totalBytes > 0 || chargedBytes > 0) {
      chargedBytes = totalBytes;
      chargedReclaimableBytes = roundDown(reclaimableBytes);
      if (chargedHandlerBytes != roundDown(handlerBytes)) {
        traffic.addHandlerBytes(roundDown(handlerBytes) - chargedHandlerBytes);
        chargedHandlerBytes = roundDown(handlerBytes);
      }
    }
  }

  private static long roundDown(long sizeBytes) {
    return sizeBytes & -GRANULE_BYTES;
  }
}
