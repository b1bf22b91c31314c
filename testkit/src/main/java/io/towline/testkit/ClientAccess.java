package io.towline.testkit;

import java.util.Map;
import org.apache.kafka.clients.admin.Admin;

/** What stock's clients need to use a cluster, whichever process has started it. */
public interface ClientAccess {
  /** Returns a shared client, which the caller must not close. */
  Admin getAdmin();

  Map<String, String> buildClientProperties(String user);
}
