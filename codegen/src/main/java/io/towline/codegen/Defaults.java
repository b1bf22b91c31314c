package io.towline.codegen;

import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.FieldSpec;
import io.towline.codegen.WireType.Fixed;
import io.towline.codegen.WireType.ListOf;
import io.towline.codegen.WireType.Sized;
import io.towline.codegen.WireType.Struct;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.lang.model.element.Modifier;

/** Expressions for the default values used by one generated class. */
final class Defaults {
  private final Map<String, FieldSpec> constants = new LinkedHashMap<>();

  /** Returns the struct constants that earlier expressions refer to, in initialization order. */
  Iterable<FieldSpec> getConstants() {
    return constants.values();
  }

  CodeBlock formatDefault(FieldModel field) {
    return field.defaultsToNull()
        ? CodeBlock.of("null")
        : formatValue(field.type(), field.defaultValue());
  }

  /** Returns the value that {@code text} denotes; empty text denotes zero or an empty value. */
  CodeBlock formatValue(WireType type, String text) {
    String number = text.isEmpty() ? "0" : text;
    return switch (type) {
      case Fixed.BOOLEAN -> CodeBlock.of("$L", text.isEmpty() ? "false" : text);
      case Fixed.BYTE -> CodeBlock.of("(byte) $L", number);
      case Fixed.SHORT -> CodeBlock.of("(short) $L", number);
      case Fixed.UINT16, Fixed.INT, Fixed.DOUBLE -> CodeBlock.of("$L", number);
      case Fixed.LONG -> CodeBlock.of("$LL", number);
      case Fixed.UUID -> CodeBlock.of("$T.ZERO", Names.UUID);
      case Sized.STRING -> CodeBlock.of("$S", text);
      case Sized.RECORDS -> CodeBlock.of("$T.EMPTY", Names.RECORDS);
      case Sized array -> CodeBlock.of("$T.$L", Names.EMPTY_ARRAYS, array.name());
      case ListOf list -> CodeBlock.of("$T.<$T>of()", List.class, list.elementClass());
      case Struct struct -> declareConstant(struct);
    };
  }

  /** Returns a condition that holds if the expression {@code value} is the field's default. */
  CodeBlock formatIsDefault(FieldModel field, String value) {
    if (field.defaultsToNull()) {
      return CodeBlock.of("$L == null", value);
    }
    CodeBlock condition =
        switch (field.type()) {
          case Fixed.UUID, Sized.STRING ->
              CodeBlock.of("$L.equals($L)", value, formatDefault(field));
          case Fixed _ -> CodeBlock.of("$L == $L", value, formatDefault(field));
          case Sized.RECORDS -> CodeBlock.of("$L.sizeBytes() == 0", value);
          case Sized _ -> CodeBlock.of("$L.length == 0", value);
          case ListOf _ -> CodeBlock.of("$L.isEmpty()", value);
          case Struct struct ->
              struct.fields().stream()
                  .map(member -> formatIsDefault(member, value + "." + member.name() + "()"))
                  .collect(CodeBlock.joining(" && "));
        };
    return field.nullable() ? CodeBlock.of("$L != null && $L", value, condition) : condition;
  }

  private CodeBlock declareConstant(Struct struct) {
    String name = "DEFAULT_" + struct.methodSuffix();
    CodeBlock arguments =
        struct.fields().stream().map(this::formatDefault).collect(CodeBlock.joining(", "));
    constants.putIfAbsent(
        name,
        FieldSpec.builder(
                struct.className(), name, Modifier.PRIVATE, Modifier.STATIC, Modifier.FINAL)
            .initializer("new $T($L)", struct.className(), arguments)
            .build());
    return CodeBlock.of("$L", name);
  }
}
