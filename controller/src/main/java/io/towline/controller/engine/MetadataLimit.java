package io.towline.controller.engine;

import io.towline.config.Config;
import io.towline.metadata.MetadataView;
import io.towline.network.Envelopes;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import java.util.EnumSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the requests of clients that would grow the metadata beyond the heap. Every node replays
 * what is committed, so it would otherwise run out of heap again at every start.
 */
final class MetadataLimit {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLimit.class);
  private static final int HEAP_SHARE_DIVISOR = 5;

  /** Any user can create tokens, so they must not be able to use up the whole limit. */
  private static final int TOKEN_SHARE_DIVISOR = 4;

  private static final int REQUESTER_SHARE_DIVISOR = 16;
  private static final Set<ApiKey> CREATION_APIS =
      EnumSet.of(ApiKey.CREATE_TOPICS, ApiKey.CREATE_PARTITIONS, ApiKey.CREATE_DELEGATION_TOKEN);

  private final long limitBytes;

  MetadataLimit(Config config) {
    limitBytes =
        config
            .find(EngineSettings.METADATA_MEMORY_BYTES)
            .orElse(Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
  }

  /** Throws POLICY_VIOLATION if a request of {@code api} must not lead to {@code next}. */
  void checkGrowth(ApiKey api, Principal requester, long previousBytes, MetadataView next) {
    if (!Envelopes.isForwardable(api)) {
      return;
    }
    // The reserve lets an operator move replicas, and change configs and ACLs, in a full cluster.
    long reserveBytes =
        CREATION_APIS.contains(api) ? 0 : Math.min(limitBytes / 4, Long.MAX_VALUE - limitBytes);
    if (next.estimateSizeBytes() > previousBytes) {
      requireAtMost("The cluster's metadata", next.estimateSizeBytes(), limitBytes + reserveBytes);
    }
    if (api == ApiKey.CREATE_DELEGATION_TOKEN) {
      requireAtMost(
          "All delegation tokens", next.size().tokenBytes(), limitBytes / TOKEN_SHARE_DIVISOR);
      requireAtMost(
          "This user's delegation tokens",
          next.size().tokenBytesByRequester().getOrDefault(requester.toString(), 0L),
          limitBytes / REQUESTER_SHARE_DIVISOR);
    }
  }

  private static void requireAtMost(String subject, long sizeBytes, long maxBytes) {
    if (sizeBytes > maxBytes) {
      String message =
          "%s would need %d bytes of heap, but the limit is %d. Delete some, or raise the heap of every node and %s."
              .formatted(subject, sizeBytes, maxBytes, EngineSettings.METADATA_MEMORY_BYTES.name());
      LOG.warn("Refused a request: {}", message);
      throw new ApiException(ErrorCode.POLICY_VIOLATION, message);
    }
  }
}
