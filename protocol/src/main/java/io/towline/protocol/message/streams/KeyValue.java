package io.towline.protocol.message.streams;

/** A client tag or a config. */
public record KeyValue(String key, String value) {}
