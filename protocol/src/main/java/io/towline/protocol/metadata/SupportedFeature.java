package io.towline.protocol.metadata;

/** The levels of one feature that a registered broker or controller supports. */
public record SupportedFeature(String name, short minSupportedVersion, short maxSupportedVersion) {}
