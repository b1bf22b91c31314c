package io.towline.protocol.message.admin;

import org.jspecify.annotations.Nullable;

/** The outcome of a config change for one resource. */
public record AlterConfigsResult(
    short errorCode, @Nullable String errorMessage, byte resourceType, String resourceName) {}
