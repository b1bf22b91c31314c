package io.towline.bench.quorum;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Linux scheduling policy for one thread of the generator. From Linux 6.12, a thread that wakes
 * may preempt one with a longer time slice; their shares of the processors stay equal. Earlier
 * kernels ignore the slice. See journal/decisions/quorum/commit-latency.md.
 */
final class ThreadScheduling {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduling.class);

  // The x86-64 numbers of two system calls that most C libraries do not wrap.
  private static final long SCHED_SETATTR = 314;
  private static final long SCHED_GETATTR = 315;

  private static final int UNCHANGED = -1;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_FIFO = 1;

  /** Keeps a thread that this one starts from inheriting the slice or real-time priority. */
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int PRIORITY_OFFSET = 20;
  private static final int RUNTIME_OFFSET = 24;

  /** Leaves the thread as it is. */
  static final ThreadScheduling INHERITED = new ThreadScheduling(UNCHANGED, 0);

  /** The kernel's default policy and slice. */
  static final ThreadScheduling NORMAL = new ThreadScheduling(SCHED_OTHER, 0);

  /** A quarter of the usual slice, for a thread whose latency matters. */
  static final ThreadScheduling SHORT_SLICE = new ThreadScheduling(SCHED_OTHER, 700_000);

  /** Preempts every ordinary thread. It needs {@code CAP_SYS_NICE} or an {@code RLIMIT_RTPRIO}. */
  static final ThreadScheduling REAL_TIME = new ThreadScheduling(SCHED_FIFO, 0);

  private final int policy;
  private final long sliceNanos;

  private ThreadScheduling(int policy, long sliceNanos) {
    this.policy = policy;
    this.sliceNanos = sliceNanos;
  }

  /** Parses the value of {@code generator.scheduling}. */
  static ThreadScheduling parse(String name) {
    return switch (name) {
      case "inherited" -> INHERITED;
      case "short_slice" -> SHORT_SLICE;
      case "real_time" -> REAL_TIME;
      default ->
          throw new IllegalArgumentException(
              "generator.scheduling=%s: expected short_slice, real_time or inherited"
                  .formatted(name));
    };
  }

  /** Applies this policy and keeps the nice value. If the kernel refuses, nothing changes. */
  void applyToCurrentThread() {
    if (policy == UNCHANGED || setAttributes()) {
      return;
    }
    if (policy == SCHED_FIFO) {
      LOG.warn(
          "Thread {} keeps its scheduling policy: real_time needs CAP_SYS_NICE or RLIMIT_RTPRIO >= 1",
          Thread.currentThread().getName());
    } else {
      LOG.debug("sched_setattr was refused, so this thread keeps its scheduling policy");
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private boolean setAttributes() {
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.ADDRESS,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long) syscall.invokeExact(SCHED_GETATTR, 0L, attributes, attributes.byteSize(), 0L)
          != 0) {
        return false;
      }
      attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy);
      attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(ValueLayout.JAVA_INT, PRIORITY_OFFSET, policy == SCHED_FIFO ? 1 : 0);
      attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
      return (long) syscall.invokeExact(SCHED_SETATTR, 0L, attributes, 0L, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call sched_getattr or sched_setattr", e);
    }
  }
}
