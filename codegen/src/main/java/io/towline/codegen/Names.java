package io.towline.codegen;

import com.palantir.javapoet.AnnotationSpec;
import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;

/** The classes that generated code refers to. This module cannot depend on them. */
final class Names {
  private static final String PROTOCOL_PACKAGE = "io.towline.protocol";

  static final ClassName API_KEY = ClassName.get(PROTOCOL_PACKAGE, "ApiKey");
  static final ClassName CODEC = ClassName.get(PROTOCOL_PACKAGE, "Codec");
  static final ClassName EMPTY_ARRAYS = ClassName.get(PROTOCOL_PACKAGE, "EmptyArrays");
  static final ClassName FIELD = ClassName.get(PROTOCOL_PACKAGE, "Field");
  static final ClassName READER = ClassName.get(PROTOCOL_PACKAGE, "WireReader");
  static final ClassName RECORDS = ClassName.get(PROTOCOL_PACKAGE, "Records");
  static final ClassName REQUEST = ClassName.get(PROTOCOL_PACKAGE, "Request");
  static final ClassName SCHEMA = ClassName.get(PROTOCOL_PACKAGE, "Schema");
  static final ClassName SCHEMA_INDEX = ClassName.get(PROTOCOL_PACKAGE, "SchemaIndex");
  static final ClassName UUID = ClassName.get(PROTOCOL_PACKAGE, "Uuid");
  static final ClassName WRITER = ClassName.get(PROTOCOL_PACKAGE, "WireWriter");
  static final ClassName NULLABLE = ClassName.get("org.jspecify.annotations", "Nullable");

  private Names() {}

  static String capitalize(String name) {
    return Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }

  static TypeName markNullable(TypeName type) {
    return type.annotated(AnnotationSpec.builder(NULLABLE).build());
  }
}
