package io.towline.protocol;

/** The start of a response frame. */
@Schema(maxVersion = 1, flexibleSince = 1)
public record ResponseHeader(int correlationId) {}
