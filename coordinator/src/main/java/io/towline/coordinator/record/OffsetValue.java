package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;

/** A committed position. Only version 1 has an expiry time of its own. */
@Schema(maxVersion = 4, flexibleSince = 4)
public record OffsetValue(
    long offset,
    @Field(since = 3, defaultValue = "-1") int leaderEpoch,
    String metadata,
    long commitTimestamp,
    @Field(since = 1, until = 1, defaultValue = "-1") long expireTimestamp,
    @Field(since = 4, tag = 0) Uuid topicId) {}
