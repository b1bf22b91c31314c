package io.towline.raft.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import io.towline.raft.core.io.RaftStore;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.storage.EpochCache;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class DiskThreadTest {
  private static final long NOTHING_DEFERRED = Long.MAX_VALUE;
  private static final long DUE_MS = DiskThread.OBSERVER_APPEND_INTERVAL_MS;

  private final List<String> storeCalls = new CopyOnWriteArrayList<>();

  @Test
  void voterDefersNoAppend() {
    DiskThread thread = startThread(/* canVote= */ true);

    assertThat(submitAppend(thread, 1, 0)).isEqualTo(NOTHING_DEFERRED);
    assertThat(submitAppend(thread, 1, 1)).isEqualTo(NOTHING_DEFERRED);
    thread.stop();
  }

  @Test
  void observerDefersAppendsUntilIntervalOrSizeLimit() {
    DiskThread thread = startThread(/* canVote= */ false);

    assertThat(submitAppend(thread, 1, 0)).isEqualTo(NOTHING_DEFERRED);
    assertThat(submitAppend(thread, 1, 1)).isEqualTo(DUE_MS);
    assertThat(thread.submitDueTasks(DUE_MS)).isEqualTo(NOTHING_DEFERRED);
    assertThat(submitAppend(thread, DiskThread.MAX_DEFERRED_BYTES, DUE_MS))
        .isEqualTo(NOTHING_DEFERRED);
    TestQuorum.waitUntil("three appends", () -> storeCalls.size() == 3);
    thread.stop();
  }

  @Test
  void deferredAppendsPrecedeOtherTasksAndStop() {
    DiskThread thread = startThread(/* canVote= */ false);
    submitAppend(thread, 1, 0);
    submitAppend(thread, 1, 1);

    thread.addTask(new DiskTask.Truncate(LogPosition.ORIGIN));
    assertThat(thread.submitDueTasks(2)).isEqualTo(NOTHING_DEFERRED);
    assertThat(submitAppend(thread, 1, 3)).isEqualTo(2 + DUE_MS);
    thread.stop();

    assertThat(storeCalls).containsExactly("append", "append", "truncate", "append");
  }

  private static long submitAppend(DiskThread thread, int sizeBytes, long nowMs) {
    thread.addTask(new DiskTask.Append(ByteBuffer.allocate(sizeBytes), new LogPosition(1, 1)));
    return thread.submitDueTasks(nowMs);
  }

  private DiskThread startThread(boolean canVote) {
    var store =
        (RaftStore)
            Proxy.newProxyInstance(
                RaftStore.class.getClassLoader(),
                new Class<?>[] {RaftStore.class},
                (_, method, _) -> {
                  storeCalls.add(method.getName());
                  return null;
                });
    var stored =
        new StoredState(
            ElectionState.INITIAL,
            new LogView(0, LogPosition.ORIGIN, EpochCache.EMPTY, List.of(), LogTail.EMPTY),
            List.of(),
            List.of(),
            /* committedOffset= */ 0,
            /* ownAdditionOffset= */ 0,
            /* isTrusted= */ false,
            CommittedVoters.STATIC,
            Map.of(),
            /* witness= */ null);
    var thread =
        new DiskThread(
            new DiskWorker(store, stored, canVote), canVote, new LatencyTracker(), _ -> {});
    thread.start();
    return thread;
  }
}
