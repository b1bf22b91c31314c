package io.towline.protocol.acl;

/** The wire codes of the ACL enums, which are their ordinals. Code 0 is UNKNOWN in each. */
final class AclCodes {
  private AclCodes() {}

  static <E extends Enum<E>> E getConstant(E[] constants, int code) {
    return constants[code >= 0 && code < constants.length ? code : 0];
  }

  @SuppressWarnings("EnumOrdinal") // The constants are declared in wire order.
  static byte getCode(Enum<?> constant) {
    return (byte) constant.ordinal();
  }
}
