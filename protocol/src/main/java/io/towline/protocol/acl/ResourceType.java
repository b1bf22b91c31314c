package io.towline.protocol.acl;

import static io.towline.protocol.acl.AclOperation.ALTER;
import static io.towline.protocol.acl.AclOperation.ALTER_CONFIGS;
import static io.towline.protocol.acl.AclOperation.CLUSTER_ACTION;
import static io.towline.protocol.acl.AclOperation.CREATE;
import static io.towline.protocol.acl.AclOperation.CREATE_TOKENS;
import static io.towline.protocol.acl.AclOperation.DELETE;
import static io.towline.protocol.acl.AclOperation.DESCRIBE;
import static io.towline.protocol.acl.AclOperation.DESCRIBE_CONFIGS;
import static io.towline.protocol.acl.AclOperation.DESCRIBE_TOKENS;
import static io.towline.protocol.acl.AclOperation.IDEMPOTENT_WRITE;
import static io.towline.protocol.acl.AclOperation.READ;
import static io.towline.protocol.acl.AclOperation.TWO_PHASE_COMMIT;
import static io.towline.protocol.acl.AclOperation.WRITE;

import java.util.List;

/** The kind of resource that an ACL covers. The ordinal is the wire code. */
public enum ResourceType {
  UNKNOWN,
  ANY,
  TOPIC,
  GROUP,
  CLUSTER,
  TRANSACTIONAL_ID,
  DELEGATION_TOKEN,
  USER;

  private static final ResourceType[] BY_CODE = values();

  /** Returns the constant for {@code code}, or {@link #UNKNOWN}. */
  public static ResourceType fromCode(int code) {
    return AclCodes.getConstant(BY_CODE, code);
  }

  public byte code() {
    return AclCodes.getCode(this);
  }

  /** The operations that apply to resources of this type. */
  public List<AclOperation> getOperations() {
    return switch (this) {
      case TOPIC ->
          List.of(READ, WRITE, CREATE, DELETE, ALTER, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
      case GROUP -> List.of(READ, DELETE, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
      case CLUSTER ->
          List.of(
              CREATE,
              ALTER,
              DESCRIBE,
              CLUSTER_ACTION,
              DESCRIBE_CONFIGS,
              ALTER_CONFIGS,
              IDEMPOTENT_WRITE);
      case TRANSACTIONAL_ID -> List.of(WRITE, DESCRIBE, TWO_PHASE_COMMIT);
      case DELEGATION_TOKEN -> List.of(DESCRIBE);
      case USER -> List.of(CREATE_TOKENS, DESCRIBE_TOKENS);
      case UNKNOWN, ANY -> List.of();
    };
  }
}
