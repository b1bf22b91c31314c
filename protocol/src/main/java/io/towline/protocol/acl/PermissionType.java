package io.towline.protocol.acl;

/** Whether an ACL allows or denies. The ordinal is the wire code. */
public enum PermissionType {
  UNKNOWN,
  ANY,
  DENY,
  ALLOW;

  private static final PermissionType[] BY_CODE = values();

  /** Returns the constant for {@code code}, or {@link #UNKNOWN}. */
  public static PermissionType fromCode(int code) {
    return AclCodes.getConstant(BY_CODE, code);
  }

  public byte code() {
    return AclCodes.getCode(this);
  }
}
