package io.towline.protocol.control;

import io.towline.protocol.Schema;

/** Sets the level of the {@code kraft.version} feature. */
@Schema(flexibleSince = 0)
public record KRaftVersionRecord(short version, short kRaftVersion) implements ControlRecord {}
