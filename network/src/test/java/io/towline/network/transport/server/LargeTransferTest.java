package io.towline.network.transport.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.towline.config.resource.MemoryPool;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.TrafficMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/network/N-648-followers-evict-each-other.md. */
class LargeTransferTest {
  private static final int MIB = 1 << 20;
  private static final int STEP_MS = 40;

  private long nowNanos;
  private final MemoryPool clusterPool = new MemoryPool(4 * MIB);
  private final MemoryPool largePool = new MemoryPool(8 * MIB);
  private final TrafficMemory cluster = new TrafficMemory("limit", clusterPool, () -> nowNanos);
  private final TrafficMemory large =
      TrafficMemory.createForLargeBatches(largePool, () -> nowNanos);
  private final List<MemoryLimitException> evictions = new ArrayList<>();
  private final ConnectionMemory first = new ConnectionMemory(cluster, large, evictions::add);
  private final ConnectionMemory second = new ConnectionMemory(cluster, large, evictions::add);
  private final Queue<Runnable> timers = new ArrayDeque<>();

  /** Keeps every flushed message queued, as a socket with a full send buffer does. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel() {
        @Override
        protected void doWrite(ChannelOutboundBuffer output) {}
      };

  @Test
  void keepsAnOrdinaryResponseUntilItsTransferStalls() {
    first.reserve(3 * MIB);
    startTransfer();

    runFor(1_000, /* isSending= */ true);
    assertThatThrownBy(() -> second.reserve(3 * MIB)).isInstanceOf(MemoryLimitException.class);
    assertThat(evictions).isEmpty();

    runFor(200, /* isSending= */ false);
    assertThatThrownBy(() -> second.reserve(3 * MIB)).isInstanceOf(MemoryLimitException.class);
    assertThat(evictions).hasSize(1);
  }

  @Test
  void keepsALargeBatchUntilItsTransferStalls() {
    ConnectionMemory.Reservation sent = allocateLargeBatch(first, 8 * MIB);
    assertThat(clusterPool.getUsedBytes()).isZero();
    startTransfer();

    runFor(10_000, /* isSending= */ true);
    runFor(1_000, /* isSending= */ false);
    assertThatThrownBy(() -> allocateLargeBatch(second, 5 * MIB))
        .isInstanceOf(MemoryLimitException.class);
    assertThat(evictions).isEmpty();

    runFor(5_000, /* isSending= */ false);
    assertThatThrownBy(() -> allocateLargeBatch(second, 5 * MIB))
        .isInstanceOf(MemoryLimitException.class);
    assertThat(evictions).hasSize(1);

    first.close();
    sent.releaseBuffers();
    allocateLargeBatch(second, 5 * MIB).releaseBuffers();
    assertThat(largePool.getUsedBytes()).isZero();
  }

  /** See journal/bugs/network/N-1331-consumers-evict-each-other.md. */
  @ParameterizedTest
  @CsvSource({"true, 29000, 0", "true, 31000, 1", "false, 4000, 0", "false, 6000, 1"})
  void closesAYoungerResponseUntilTheOlderStallsOrTimesOut(
      boolean isSending, int durationMs, int expectedCount) {
    first.reserve(3 * MIB / 2);
    startTransfer(/* isClusterTraffic= */ false);
    runFor(durationMs, isSending);
    var younger = new ConnectionMemory(cluster, _ -> {});
    younger.reserve(3 * MIB / 2);
    younger.recordClientTransfer();
    runFor(200, isSending);

    second.reserve(MIB);

    assertThat(evictions).as("evictions of the older response").hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"200, younger", "6000, older"})
  void closesTheYoungerIncompleteRequestUnlessTheOlderHasStalled(int delayMs, String expectedName) {
    assertThat(listEvictedRequests(delayMs)).containsExactly(expectedName);
  }

  // Expected to fail: journal/bugs/network/N-1331-consumers-evict-each-other.md
  @Test
  void closesNoIncompleteRequestThatStillAdvances() {
    List<String> evictedNames = listEvictedRequests(200);

    assertThatThrownBy(() -> assertThat(evictedNames).isEmpty()).isInstanceOf(AssertionError.class);
  }

  /** Requests memory beside two incomplete requests that started {@code delayMs} apart. */
  private List<String> listEvictedRequests(int delayMs) {
    var evictedNames = new ArrayList<String>();
    var frames = new ArrayList<RequestFrameBuffer>();
    for (String name : List.of("older", "younger")) {
      var memory = new ConnectionMemory(cluster, _ -> evictedNames.add(name));
      frames.add(new RequestFrameBuffer(channel.alloc(), memory));
      frames.getLast().appendBytes(Unpooled.wrappedBuffer(new byte[3 * MIB / 2]), 2 * MIB);
      nowNanos += (name.equals("older") ? delayMs : 200) * 1_000_000L;
    }

    second.reserve(MIB);

    frames.forEach(RequestFrameBuffer::clear);
    return evictedNames;
  }

  @ParameterizedTest
  @CsvSource({"2048, 0", "2560, 1"})
  void sparesAnActiveTransferOfUpToHalfOfThePool(int sizeKib, int expectedCount) {
    first.reserve((long) sizeKib << 10);
    startTransfer(/* isClusterTraffic= */ false);
    runFor(200, /* isSending= */ true);

    Throwable refusal = catchThrowable(() -> second.reserve(2 * MIB));

    assertThat(evictions).hasSize(expectedCount);
    assertThat(refusal instanceof MemoryLimitException).isEqualTo(expectedCount == 0);
  }

  @Test
  void endsTheSamplingWithTheTransfer() {
    startTransfer();
    channel.unsafe().outboundBuffer().remove();

    timers.remove().run();

    assertThat(timers).isEmpty();
  }

  private static ConnectionMemory.Reservation allocateLargeBatch(
      ConnectionMemory memory, int sizeBytes) {
    ConnectionMemory.Reservation reservation = memory.openReservation(0, false);
    reservation.allocateLargeBatchBuffer(sizeBytes);
    return reservation;
  }

  private void startTransfer() {
    startTransfer(/* isClusterTraffic= */ true);
  }

  private void startTransfer(boolean isClusterTraffic) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[MIB]), channel.voidPromise());
    new SendProgress(channel, first, (task, _) -> timers.add(task)).startSampling(isClusterTraffic);
  }

  private void runFor(int durationMs, boolean isSending) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      nowNanos += MILLISECONDS.toNanos(STEP_MS);
      if (isSending) {
        channel.unsafe().outboundBuffer().progress(1);
      }
      timers.remove().run();
    }
  }
}
