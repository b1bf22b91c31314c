package io.towline.protocol.record;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One application header of a record. */
public record RecordHeader(String key, @Nullable ByteBuffer value) {}
