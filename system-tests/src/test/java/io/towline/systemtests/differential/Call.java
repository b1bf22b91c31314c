package io.towline.systemtests.differential;

import io.towline.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * One request to send.
 *
 * @param user the principal on whose behalf an Envelope carries it, or null to send it directly
 */
record Call(Request<?> request, int version, @Nullable String user) {}
