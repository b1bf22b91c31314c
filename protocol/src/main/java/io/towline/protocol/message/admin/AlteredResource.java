package io.towline.protocol.message.admin;

/** The subject of a change in either config API. */
public interface AlteredResource {
  byte resourceType();

  String resourceName();
}
