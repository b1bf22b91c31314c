package io.towline.coordinator.record;

import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a member of a share group has said about itself. */
@Schema(flexibleSince = 0)
public record ShareMemberValue(
    @Nullable String rackId,
    String clientId,
    String clientHost,
    List<String> subscribedTopicNames) {}
