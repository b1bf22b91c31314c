package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes single keys of resources. */
@Schema(api = ApiKey.INCREMENTAL_ALTER_CONFIGS, maxVersion = 1, flexibleSince = 1)
public record IncrementalAlterConfigsRequest(List<Resource> resources, boolean validateOnly)
    implements Request<IncrementalAlterConfigsResponse> {
  public static final byte SET = 0;
  public static final byte DELETE = 1;
  public static final byte APPEND = 2;
  public static final byte SUBTRACT = 3;

  /** A resource and the operations on it. */
  public record Resource(byte resourceType, String resourceName, List<Operation> configs)
      implements AlteredResource {}

  /** An operation on one key. */
  public record Operation(String name, byte configOperation, @Nullable String value) {}
}
