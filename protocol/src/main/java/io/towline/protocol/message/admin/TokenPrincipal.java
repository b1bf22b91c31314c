package io.towline.protocol.message.admin;

/** An owner or renewer of a delegation token. */
public record TokenPrincipal(String principalType, String principalName) {}
