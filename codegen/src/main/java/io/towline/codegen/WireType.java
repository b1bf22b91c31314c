package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import java.util.List;

/** How a value is encoded. */
sealed interface WireType {
  /** Returns the suffix of the {@code read} and {@code write} methods for this type. */
  String methodSuffix();

  /** A fixed-size type, which cannot be null. */
  enum Fixed implements WireType {
    BOOLEAN("Boolean"),
    BYTE("Byte"),
    SHORT("Short"),
    UINT16("UnsignedShort"),
    INT("Int"),
    LONG("Long"),
    DOUBLE("Double"),
    UUID("Uuid");

    private final String methodSuffix;

    Fixed(String methodSuffix) {
      this.methodSuffix = methodSuffix;
    }

    @Override
    public String methodSuffix() {
      return methodSuffix;
    }
  }

  /** A type with a length prefix that the reader and writer handle in one call. */
  enum Sized implements WireType {
    STRING("String"),
    BYTES("Bytes"),
    RECORDS("Records"),
    INTS("Ints"),
    LONGS("Longs");

    private final String methodSuffix;

    Sized(String methodSuffix) {
      this.methodSuffix = methodSuffix;
    }

    @Override
    public String methodSuffix() {
      return methodSuffix;
    }
  }

  /** An array that is decoded into a {@code List}. */
  record ListOf(WireType element, ClassName elementClass) implements WireType {
    @Override
    public String methodSuffix() {
      return "ListOf" + element.methodSuffix();
    }
  }

  /** A record. */
  record Struct(ClassName className, List<FieldModel> fields) implements WireType {
    @Override
    public String methodSuffix() {
      return String.join("", className.simpleNames());
    }
  }
}
