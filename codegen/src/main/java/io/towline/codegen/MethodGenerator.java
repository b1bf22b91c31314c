package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import io.towline.codegen.WireType.ListOf;
import io.towline.codegen.WireType.Struct;
import java.util.Comparator;
import java.util.List;
import javax.lang.model.element.Modifier;

/** Generates one direction of a codec: a static method for each struct and list type. */
abstract class MethodGenerator {
  final Versions versions;
  final Defaults defaults;

  MethodGenerator(Versions versions, Defaults defaults) {
    this.versions = versions;
    this.defaults = defaults;
  }

  abstract MethodSpec generateStructMethod(Struct struct);

  abstract MethodSpec generateListMethod(ListOf list);

  /** Returns the tagged or untagged fields that exist in some version, in wire order. */
  final List<FieldModel> selectFields(Struct struct, boolean tagged) {
    return struct.fields().stream()
        .filter(field -> field.isTagged() == tagged)
        .filter(field -> !field.versions().intersect(versions).isEmpty())
        .sorted(Comparator.comparingInt(FieldModel::tag))
        .toList();
  }

  static MethodSpec.Builder startMethod(String name) {
    return MethodSpec.methodBuilder(name)
        .addModifiers(Modifier.PRIVATE, Modifier.STATIC)
        .addParameter(short.class, "version")
        .addParameter(boolean.class, "flexible");
  }

  static TypeName getListType(ListOf list) {
    return ParameterizedTypeName.get(ClassName.get(List.class), list.elementClass());
  }

  static String formatCompact(FieldModel field) {
    return field.neverCompact() ? "false" : "flexible";
  }

  /** Returns the local variable for a field; the prefix keeps it apart from parameters. */
  static String getLocalName(FieldModel field) {
    return "field" + Names.capitalize(field.name());
  }
}
