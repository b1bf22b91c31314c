package io.towline.raft.fanout;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux that a thread does bulk work. It keeps its share of the processors, but preempts no
 * thread when it wakes, and from Linux 6.12 any thread with a shorter time slice may preempt it.
 * See journal/observer-fan-out.md.
 */
final class BulkScheduling {
  private static final Logger LOG = LoggerFactory.getLogger(BulkScheduling.class);

  /** The x86-64 number of {@code sched_setattr}, which most C libraries do not wrap. */
  private static final long SCHED_SETATTR = 314;

  private static final int SCHED_BATCH = 3;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int RUNTIME_OFFSET = 24;

  private BulkScheduling() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  static void applyToCurrentThread(int sliceMs) {
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.ADDRESS,
                ValueLayout.JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(ValueLayout.JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
      attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, TimeUnit.MILLISECONDS.toNanos(sliceMs));
      if ((long) syscall.invokeExact(SCHED_SETATTR, 0L, attributes, 0L) != 0) {
        LOG.debug("sched_setattr was refused, so this thread keeps the default policy");
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call sched_setattr", e);
    }
  }
}
