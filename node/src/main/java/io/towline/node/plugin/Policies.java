package io.towline.node.plugin;

import io.towline.metadata.ConfigResource;
import io.towline.protocol.ApiException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An operator's rules for new topics and for config changes. Thread-safe; never blocks. */
public interface Policies {
  /** A change that has passed the controller's own checks. */
  sealed interface Change {}

  /**
   * A new topic, with either its two counts or its manual assignment.
   *
   * @param assignments the replicas by partition index, or null
   */
  record TopicCreation(
      String name,
      @Nullable Integer partitionCount,
      @Nullable Short replicationFactor,
      @Nullable Map<Integer, List<Integer>> assignments,
      Map<String, String> configs)
      implements Change {}

  /** The values that a request changes, where null deletes a key. */
  record ConfigChange(ConfigResource resource, Map<String, @Nullable String> values)
      implements Change {}

  boolean appliesTo(Class<? extends Change> type);

  /** Returns the refusal of {@code change}, if any. The future does not fail. */
  CompletableFuture<Optional<ApiException>> findRefusal(Change change);
}
