package io.towline.protocol.message.streams;

import io.towline.protocol.Field;

/** Where an application instance serves interactive queries. */
public record UserEndpoint(String host, @Field(uint16 = true) int port) {}
