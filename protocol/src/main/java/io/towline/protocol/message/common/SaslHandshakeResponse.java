package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** Lists the enabled SASL mechanisms. */
@Schema(api = ApiKey.SASL_HANDSHAKE, maxVersion = 1, flexibleSince = Schema.NEVER)
public record SaslHandshakeResponse(short errorCode, List<String> mechanisms) implements Response {}
