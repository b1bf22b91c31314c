package io.towline.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A process whose output goes to a file. It ends at {@link #close}, or when this JVM exits. */
public final class ChildProcess implements AutoCloseable {
  private static final Set<ChildProcess> OPEN_PROCESSES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> OPEN_PROCESSES.forEach(ChildProcess::close)));
  }

  /** The exit status and the merged standard output and error of a finished process. */
  public record Result(int exitStatus, String output) {
    /** Returns the output, and fails unless the exit status is 0. */
    public String requireSuccess() {
      if (exitStatus != 0) {
        throw new AssertionError("exitStatus=" + exitStatus + ", output:\n" + output);
      }
      return output;
    }
  }

  private final Process process;
  private final Path logFile;

  private ChildProcess(Process process, Path logFile) {
    this.process = process;
    this.logFile = logFile;
  }

  public static ChildProcess start(ProcessBuilder command, Path logFile) {
    try {
      var child =
          new ChildProcess(
              command.redirectErrorStream(true).redirectOutput(logFile.toFile()).start(), logFile);
      OPEN_PROCESSES.add(child);
      return child;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code command} to its end, and keeps its output in a new file in {@code directory}. */
  public static Result run(ProcessBuilder command, Path directory) {
    try (var child = start(command, Files.createTempFile(directory, "command-", ".log"))) {
      return new Result(child.waitForExit(), child.readOutput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean isOnPath(String program) {
    return Stream.of(System.getenv("PATH").split(":"))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /**
   * Returns whether no thread runs. After SIGSTOP, the threads continue until the one that receives
   * the signal is scheduled, and each then completes its uninterruptible system call.
   */
  boolean isStopped() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid(), "task"))) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    } catch (IOException | UncheckedIOException _) {
      // A thread has exited since the listing, or the process has.
      return !process.isAlive();
    }
  }

  public long getPid() {
    return process.pid();
  }

  /** Sends the signal with {@code name}, such as {@code STOP}, and returns at once. */
  public void sendSignal(String name) {
    sendSignal(process.pid(), name);
  }

  public static void sendSignal(long pid, String name) {
    try {
      new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", name, Long.toString(pid))
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void writeInputLine(String line) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).append(line).append('\n').flush();
  }

  public int waitForExit() {
    Waits.waitUntil("exit of the process that writes " + logFile, () -> !process.isAlive());
    return process.exitValue();
  }

  public String readOutput() {
    try {
      return new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails with the process's output if it has exited. */
  public void requireAlive() {
    if (!process.isAlive()) {
      String output = readOutput();
      throw new AssertionError(
          "Unexpected exitStatus=%d. %s ends with:\n%s"
              .formatted(
                  process.exitValue(),
                  logFile,
                  output.substring(Math.max(0, output.length() - 3000))));
    }
  }

  /** Sends SIGKILL to the process and its descendants, and waits for its exit. */
  @Override
  public void close() {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    descendants.forEach(ProcessHandle::destroyForcibly);
    OPEN_PROCESSES.remove(this);
  }
}
