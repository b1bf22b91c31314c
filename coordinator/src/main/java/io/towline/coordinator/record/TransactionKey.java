package io.towline.coordinator.record;

import io.towline.protocol.Schema;

/** The key of a transactional id's state. */
@Schema(flexibleSince = Schema.NEVER)
public record TransactionKey(String transactionalId) {}
