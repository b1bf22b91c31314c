package io.towline.simulator.engine;

import io.towline.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run of a program. Its tasks wait while it is paused and are dropped once it has ended. */
public final class SimulatedProcess {
  /** Serves the requests that reach a process. */
  public interface Server {
    /** Returns the version in which {@code request} arrives, or -1 if none can carry it. */
    short negotiateVersion(Request<?> request);

    void handleRequest(Call call);
  }

  private final Machine machine;
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private final Set<Connection> inboundConnections = new LinkedHashSet<>();
  private @Nullable Server server;
  private boolean isAlive = true;
  private boolean isPaused;
  int nextCorrelationId;

  SimulatedProcess(Machine machine) {
    this.machine = machine;
  }

  public Machine getMachine() {
    return machine;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public void setServer(Server server) {
    this.server = server;
  }

  /** Runs {@code task} now, or when the process resumes. */
  public void execute(Runnable task) {
    if (isAlive && isPaused) {
      pausedTasks.add(task);
    } else if (isAlive) {
      task.run();
    }
  }

  public void scheduleUs(long delayUs, Runnable task) {
    machine.getScheduler().scheduleUs(delayUs, () -> execute(task));
  }

  public void scheduleMs(long delayMs, Runnable task) {
    scheduleUs(delayMs * Scheduler.MICROS_PER_MS, task);
  }

  public void pause() {
    isPaused = true;
  }

  /** Runs the waiting tasks in random order: a timer may fire before the sockets are read. */
  public void resume() {
    isPaused = false;
    var tasks = new ArrayList<>(pausedTasks);
    pausedTasks.clear();
    Collections.shuffle(tasks, machine.getScheduler().getRandom());
    tasks.forEach(this::execute);
  }

  /** Resets every connection to this process, as a proxy or a full backlog can. */
  public void resetConnections() {
    List.copyOf(inboundConnections).forEach(Connection::resetByServer);
  }

  @Nullable Server findServer() {
    return server;
  }

  Set<Connection> getInboundConnections() {
    return inboundConnections;
  }

  void end() {
    isAlive = false;
    pausedTasks.clear();
    if (!machine.isPoweredOff()) {
      resetConnections();
    }
  }
}
