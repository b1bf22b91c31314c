package io.towline.protocol;

/** An authenticated identity, such as {@code User:alice}. */
public record Principal(String type, String name, boolean tokenAuthenticated) {
  public static final Principal ANONYMOUS = ofUser("ANONYMOUS", false);

  public static Principal ofUser(String name, boolean tokenAuthenticated) {
    return new Principal("User", name, tokenAuthenticated);
  }

  @Override
  public String toString() {
    return type + ":" + name;
  }
}
