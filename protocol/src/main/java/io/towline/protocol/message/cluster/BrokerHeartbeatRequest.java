package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renews a broker's lease and reports the state that it asks for. */
@Schema(api = ApiKey.BROKER_HEARTBEAT, maxVersion = 2, flexibleSince = 0)
public record BrokerHeartbeatRequest(
    int brokerId,
    @Field(defaultValue = "-1") long brokerEpoch,
    long currentMetadataOffset,
    boolean wantFence,
    boolean wantShutDown,
    @Field(since = 1, tag = 0) List<Uuid> offlineLogDirs,
    @Field(since = 2, tag = 1, defaultValue = "null") @Nullable List<Uuid> cordonedLogDirs)
    implements Request<BrokerHeartbeatResponse> {}
