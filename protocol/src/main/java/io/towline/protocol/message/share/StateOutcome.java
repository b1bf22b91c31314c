package io.towline.protocol.message.share;

import io.towline.protocol.Field;
import org.jspecify.annotations.Nullable;

/** The result of a change of one share partition. */
public record StateOutcome(
    int partition, short errorCode, @Field(defaultValue = "null") @Nullable String errorMessage)
    implements StateMessages.Result {}
