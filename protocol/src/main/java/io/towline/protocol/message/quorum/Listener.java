package io.towline.protocol.message.quorum;

import io.towline.protocol.Field;

/** A named address of a controller. */
public record Listener(String name, String host, @Field(uint16 = true) int port) {}
