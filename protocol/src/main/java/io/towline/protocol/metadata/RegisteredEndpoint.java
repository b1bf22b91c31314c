package io.towline.protocol.metadata;

import io.towline.protocol.Field;

/** A listener of a registered broker or controller. */
public record RegisteredEndpoint(
    String name, String host, @Field(uint16 = true) int port, short securityProtocol) {}
