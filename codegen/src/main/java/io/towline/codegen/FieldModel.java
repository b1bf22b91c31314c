package io.towline.codegen;

import com.palantir.javapoet.TypeName;

/**
 * One record component.
 *
 * @param javaType the declared type, with its {@code Nullable} annotation
 * @param nullableVersions where null is legal on the wire, if the field is nullable
 * @param tag -1 for an untagged field
 */
record FieldModel(
    String name,
    WireType type,
    TypeName javaType,
    Versions versions,
    boolean nullable,
    Versions nullableVersions,
    int tag,
    String defaultValue,
    boolean neverCompact) {

  boolean isTagged() {
    return tag >= 0;
  }

  boolean defaultsToNull() {
    return defaultValue.equals("null");
  }
}
