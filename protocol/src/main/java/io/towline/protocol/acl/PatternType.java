package io.towline.protocol.acl;

/** How an ACL's resource name is matched. The ordinal is the wire code. */
public enum PatternType {
  UNKNOWN,
  ANY,
  MATCH,
  LITERAL,
  PREFIXED;

  private static final PatternType[] BY_CODE = values();

  /** Returns the constant for {@code code}, or {@link #UNKNOWN}. */
  public static PatternType fromCode(int code) {
    return AclCodes.getConstant(BY_CODE, code);
  }

  public byte code() {
    return AclCodes.getCode(this);
  }
}
