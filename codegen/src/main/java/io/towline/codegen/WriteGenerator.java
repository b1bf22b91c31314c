package io.towline.codegen;

import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.MethodSpec;
import io.towline.codegen.WireType.Fixed;
import io.towline.codegen.WireType.ListOf;
import io.towline.codegen.WireType.Sized;
import io.towline.codegen.WireType.Struct;
import java.util.List;
import java.util.StringJoiner;

/** Generates the encoding methods of a codec. */
final class WriteGenerator extends MethodGenerator {
  private static final List<String> ERROR_FIELD_NAMES = List.of("errorCode", "partitionErrorCode");

  WriteGenerator(Versions versions, Defaults defaults) {
    super(versions, defaults);
  }

  @Override
  MethodSpec generateStructMethod(Struct struct) {
    var method =
        startMethod("write" + struct.methodSuffix())
            .addParameter(Names.WRITER, "writer")
            .addParameter(struct.className(), "value");
    for (FieldModel field : selectFields(struct, false)) {
      if (field.versions().covers(versions)) {
        addFieldWrite(method, field);
      } else {
        method.beginControlFlow("if ($L)", field.versions().formatCondition(versions));
        addFieldWrite(method, field);
        method.endControlFlow();
      }
    }
    method.beginControlFlow("if (flexible)");
    addTagSection(method, selectFields(struct, true));
    return method.endControlFlow().build();
  }

  @Override
  MethodSpec generateListMethod(ListOf list) {
    return startMethod("write" + list.methodSuffix())
        .addParameter(Names.WRITER, "writer")
        .addParameter(getListType(list), "list")
        .addStatement("writer.writeLength(list.size(), flexible)")
        .beginControlFlow("for ($T element : list)", list.elementClass())
        .addStatement(formatWrite(list.element(), CodeBlock.of("element"), "flexible"))
        .endControlFlow()
        .build();
  }

  private void addTagSection(MethodSpec.Builder method, List<FieldModel> fields) {
    var count = new StringJoiner(" + ").setEmptyValue("0");
    for (FieldModel field : fields) {
      method.addStatement(
          "boolean $L = $L && !($L)",
          getPresenceName(field),
          field.versions().formatCondition(versions),
          defaults.formatIsDefault(field, "value." + field.name() + "()"));
      count.add("(" + getPresenceName(field) + " ? 1 : 0)");
    }
    method.addStatement("writer.writeUnsignedVarint($L)", count);
    for (FieldModel field : fields) {
      method
          .beginControlFlow("if ($L)", getPresenceName(field))
          .addStatement("int start = writer.beginTaggedField($L)", field.tag());
      addFieldWrite(method, field);
      method.addStatement("writer.endTaggedField(start)").endControlFlow();
    }
  }

  private void addFieldWrite(MethodSpec.Builder method, FieldModel field) {
    CodeBlock value = CodeBlock.of("value.$L()", field.name());
    String compact = formatCompact(field);
    if (field.type() == Fixed.SHORT && ERROR_FIELD_NAMES.contains(field.name())) {
      method.addStatement("writer.writeErrorCode($L)", value);
      return;
    }
    if (!field.nullable()) {
      method.addStatement(formatWrite(field.type(), value, compact));
      return;
    }
    String isNullable = field.nullableVersions().formatCondition(versions);
    String writeNull =
        switch (field.type()) {
          case Struct _ -> field.isTagged() ? "writeByte(0)" : "writeByte(-1)";
          case Sized.STRING -> "writeNullString(" + compact + ")";
          case Fixed _, Sized _, ListOf _ -> "writeLength(-1, flexible)";
        };
    method
        .beginControlFlow("if ($L && $L == null)", isNullable, value)
        .addStatement("writer.$L", writeNull)
        .nextControlFlow("else");
    if (field.type() instanceof Struct) {
      method.addStatement("if ($L) writer.writeByte(1)", isNullable);
    }
    if (!field.nullableVersions().covers(versions)) {
      value =
          CodeBlock.of("$1L == null ? $2L : $1L", value, defaults.formatValue(field.type(), ""));
    }
    method.addStatement(formatWrite(field.type(), value, compact)).endControlFlow();
  }

  private static CodeBlock formatWrite(WireType type, CodeBlock value, String compact) {
    return switch (type) {
      case Fixed _ -> CodeBlock.of("writer.write$L($L)", type.methodSuffix(), value);
      case Sized _ -> CodeBlock.of("writer.write$L($L, $L)", type.methodSuffix(), value, compact);
      case ListOf _, Struct _ ->
          CodeBlock.of("write$L(version, flexible, writer, $L)", type.methodSuffix(), value);
    };
  }

  private static String getPresenceName(FieldModel field) {
    return "has" + Names.capitalize(field.name());
  }
}
