package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a broker's registration. Zero, empty {@code logDirs} and null mean unchanged. */
@Schema(metadataType = 17, maxVersion = 3, flexibleSince = 0)
public record BrokerRegistrationChangeRecord(
    int brokerId,
    long brokerEpoch,
    @Field(tag = 0) byte fenced,
    @Field(since = 1, tag = 1) byte inControlledShutdown,
    @Field(since = 2, tag = 2) List<Uuid> logDirs,
    @Field(since = 3, tag = 3, defaultValue = "null") @Nullable List<Uuid> cordonedLogDirs)
    implements MetadataRecord {
  public static final byte FENCE = 1;
  public static final byte UNFENCE = -1;
  public static final byte ENTER_CONTROLLED_SHUTDOWN = 1;
}
