package io.towline.server.exit;

import io.towline.config.ConfigException;
import io.towline.config.ProviderException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;

/** The exit statuses and messages of failed commands. */
public final class Failures {
  /** The exit status of a failed check or operation. */
  public static final int EXIT_FAILURE = 1;

  /** The exit status of invalid arguments or configuration, which a restart does not repair. */
  public static final int EXIT_USAGE = 2;

  private Failures() {}

  /** A service manager restarts a node after any status but {@link #EXIT_USAGE}. */
  public static int getExitStatus(ConfigException error) {
    return error instanceof ProviderException ? EXIT_FAILURE : EXIT_USAGE;
  }

  /**
   * Returns a message for the user. That of a file system exception may be a bare path, so its
   * class is kept.
   */
  public static String describeFailure(IOException failure) {
    if (failure instanceof AccessDeniedException denial) {
      return "%s: permission denied for user %s"
          .formatted(denial.getFile(), System.getProperty("user.name"));
    }
    return failure instanceof FileSystemException || failure.getMessage() == null
        ? failure.toString()
        : failure.getMessage();
  }
}
