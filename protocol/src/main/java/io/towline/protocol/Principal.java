package io.towline.protocol;

/** An authenticated identity, such as {@code User:alice}. */
public record Principal(String type, String name, boolean tokenAuthenticated) {
  public static final Principal ANONYMOUS = new Principal("User", "ANONYMOUS", false);

  @Override
  public String toString() {
    return type + ":" + name;
  }
}
