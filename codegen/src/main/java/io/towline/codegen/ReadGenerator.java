package io.towline.codegen;

import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.MethodSpec;
import io.towline.codegen.WireType.Fixed;
import io.towline.codegen.WireType.ListOf;
import io.towline.codegen.WireType.Sized;
import io.towline.codegen.WireType.Struct;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Generates the decoding methods of a codec. */
final class ReadGenerator extends MethodGenerator {
  ReadGenerator(Versions versions, Defaults defaults) {
    super(versions, defaults);
  }

  @Override
  MethodSpec generateStructMethod(Struct struct) {
    var method =
        startMethod("read" + struct.methodSuffix())
            .addParameter(Names.READER, "reader")
            .returns(struct.className());
    for (FieldModel field : struct.fields()) {
      method.addStatement(
          "$T $L = $L", field.javaType(), getLocalName(field), formatInitialValue(field));
    }
    method.beginControlFlow("if (flexible)");
    addTagSection(method, selectFields(struct, true));
    method.endControlFlow();
    String arguments =
        struct.fields().stream().map(ReadGenerator::getLocalName).collect(Collectors.joining(", "));
    return method.addStatement("return new $T($L)", struct.className(), arguments).build();
  }

  @Override
  MethodSpec generateListMethod(ListOf list) {
    CodeBlock readElement = formatRead(list.element(), "flexible");
    return startMethod("read" + list.methodSuffix())
        .addParameter(Names.READER, "reader")
        .returns(getListType(list))
        .addStatement("int count = reader.readListLength(flexible)")
        .beginControlFlow("if (count <= 1)")
        .addStatement("return count == 0 ? $1T.of() : $1T.of($2L)", List.class, readElement)
        .endControlFlow()
        .addStatement(
            "$T list = new $T<>(reader.limitCapacity(count))", getListType(list), ArrayList.class)
        .beginControlFlow("for (int index = 0; index < count; index++)")
        .addStatement("list.add($L)", readElement)
        .endControlFlow()
        .addStatement("return list")
        .build();
  }

  private CodeBlock formatInitialValue(FieldModel field) {
    if (field.isTagged()) {
      return defaults.formatDefault(field);
    }
    if (field.versions().covers(versions)) {
      return formatFieldRead(field);
    }
    return CodeBlock.of(
        "$L ? $L : $L",
        field.versions().formatCondition(versions),
        formatFieldRead(field),
        defaults.formatDefault(field));
  }

  private void addTagSection(MethodSpec.Builder method, List<FieldModel> fields) {
    if (fields.isEmpty()) {
      method.addStatement("reader.skipTaggedFields()");
      return;
    }
    method
        .beginControlFlow("for (int count = reader.readCount(); count > 0; count--)")
        .addStatement("int tag = reader.readUnsignedVarint()")
        .addStatement("int outerLimit = reader.pushLimit(reader.readCount())");
    for (FieldModel field : fields) {
      method
          .beginControlFlow(
              "if (tag == $L && $L)", field.tag(), field.versions().formatCondition(versions))
          .addStatement("$L = $L", getLocalName(field), formatFieldRead(field))
          .endControlFlow();
    }
    method.addStatement("reader.popLimit(outerLimit)").endControlFlow();
  }

  private CodeBlock formatFieldRead(FieldModel field) {
    CodeBlock read = formatRead(field.type(), formatCompact(field));
    if (!field.nullable()) {
      return read;
    }
    String isNull =
        switch (field.type()) {
          case Struct _ -> field.isTagged() ? "readByte() == 0" : "readByte() < 0";
          case Sized.STRING -> "skipNullString(" + formatCompact(field) + ")";
          case Fixed _, Sized _, ListOf _ -> "skipNullLength(flexible)";
        };
    return CodeBlock.of(
        "($L && reader.$L ? null : $L)",
        field.nullableVersions().formatCondition(versions),
        isNull,
        read);
  }

  private static CodeBlock formatRead(WireType type, String compact) {
    return switch (type) {
      case Fixed _ -> CodeBlock.of("reader.read$L()", type.methodSuffix());
      case Sized _ -> CodeBlock.of("reader.read$L($L)", type.methodSuffix(), compact);
      case ListOf _, Struct _ ->
          CodeBlock.of("read$L(version, flexible, reader)", type.methodSuffix());
    };
  }
}
