package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Announces a broker process and asks for its broker epoch. */
@Schema(api = ApiKey.BROKER_REGISTRATION, maxVersion = 4, flexibleSince = 0)
public record BrokerRegistrationRequest(
    int brokerId,
    String clusterId,
    Uuid incarnationId,
    List<RegisteredEndpoint> listeners,
    List<SupportedFeature> features,
    @Nullable String rack,
    @Field(since = 1) boolean isMigratingZkBroker,
    @Field(since = 2) List<Uuid> logDirs,
    @Field(since = 3, defaultValue = "-1") long previousBrokerEpoch)
    implements Request<BrokerRegistrationResponse> {}
