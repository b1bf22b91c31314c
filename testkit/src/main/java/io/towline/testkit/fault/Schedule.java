package io.towline.testkit.fault;

import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.util.List;

/** What happens to the nodes of a {@link FaultRun} while the load runs. */
interface Schedule {
  /** A sequence of faults, each of which it undoes. */
  interface Task {
    void run() throws IOException;
  }

  /** Returns tasks that run concurrently. */
  List<Task> createTasks(NodeControl control, HistoryWriter history);
}
