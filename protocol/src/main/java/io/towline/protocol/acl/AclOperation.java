package io.towline.protocol.acl;

/** An action on a resource. The ordinal is the wire code. */
public enum AclOperation {
  UNKNOWN,
  ANY,
  ALL,
  READ,
  WRITE,
  CREATE,
  DELETE,
  ALTER,
  DESCRIBE,
  CLUSTER_ACTION,
  DESCRIBE_CONFIGS,
  ALTER_CONFIGS,
  IDEMPOTENT_WRITE,
  CREATE_TOKENS,
  DESCRIBE_TOKENS,
  TWO_PHASE_COMMIT;

  private static final AclOperation[] BY_CODE = values();

  /** Returns the constant for {@code code}, or {@link #UNKNOWN}. */
  public static AclOperation fromCode(int code) {
    return AclCodes.getConstant(BY_CODE, code);
  }

  public byte code() {
    return AclCodes.getCode(this);
  }
}
