package io.towline.protocol.message.quorum;

import io.towline.protocol.Field;

/** A node's address on the listener that received the request. */
public record NodeEndpoint(int nodeId, String host, @Field(uint16 = true) int port) {}
