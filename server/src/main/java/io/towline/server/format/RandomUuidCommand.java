package io.towline.server.format;

import io.towline.protocol.Uuid;
import java.security.SecureRandom;
import picocli.CommandLine.Command;

/** {@code towline random-uuid}. */
@Command(
    name = "random-uuid",
    description = "Prints a new id for a cluster or a directory.",
    footer = {"", "Example:", "  CLUSTER_ID=$(towline random-uuid)"})
public final class RandomUuidCommand implements Runnable {
  @Override
  public void run() {
    System.out.println(Uuid.generate(new SecureRandom()));
  }
}
