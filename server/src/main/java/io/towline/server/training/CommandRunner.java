package io.towline.server.training;

/** Runs {@code towline} commands in this process. */
public interface CommandRunner {
  /** Returns the command's exit status. */
  int runCommand(String... arguments);
}
