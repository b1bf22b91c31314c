package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.FieldSpec;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.TypeSpec;
import io.towline.codegen.WireType.Struct;
import java.util.stream.Collectors;
import javax.lang.model.element.Modifier;

/** Generates {@code XBuilder}, with one nested builder for each record declared inside X. */
final class BuilderGenerator {
  private BuilderGenerator() {}

  static TypeSpec generate(SchemaModel schema) {
    var defaults = new Defaults();
    ClassName name = schema.getGeneratedName("Builder");
    TypeSpec.Builder outer = generateBuilder(name, schema.root(), defaults);
    for (Struct struct : schema.nestedStructs()) {
      ClassName nestedName = name.nestedClass(struct.className().simpleName());
      outer.addType(
          generateBuilder(nestedName, struct, defaults).addModifiers(Modifier.STATIC).build());
    }
    return outer.addFields(defaults.getConstants()).build();
  }

  private static TypeSpec.Builder generateBuilder(
      ClassName name, Struct struct, Defaults defaults) {
    var builder =
        TypeSpec.classBuilder(name)
            .addJavadoc("Builds {@link $T}, starting from its defaults.\n", struct.className())
            .addModifiers(Modifier.PUBLIC, Modifier.FINAL)
            .addMethod(MethodSpec.constructorBuilder().addModifiers(Modifier.PUBLIC).build());
    var copyConstructor =
        MethodSpec.constructorBuilder()
            .addJavadoc("Starts from the fields of {@code source}.\n")
            .addModifiers(Modifier.PUBLIC)
            .addParameter(struct.className(), "source");
    for (FieldModel field : struct.fields()) {
      copyConstructor.addStatement("this.$1L = source.$1L()", field.name());
      builder
          .addField(
              FieldSpec.builder(field.javaType(), field.name(), Modifier.PRIVATE)
                  .initializer(defaults.formatDefault(field))
                  .build())
          .addMethod(
              MethodSpec.methodBuilder("set" + Names.capitalize(field.name()))
                  .addModifiers(Modifier.PUBLIC)
                  .addParameter(field.javaType(), field.name())
                  .returns(name)
                  .addStatement("this.$1L = $1L", field.name())
                  .addStatement("return this")
                  .build());
    }
    String arguments =
        struct.fields().stream().map(FieldModel::name).collect(Collectors.joining(", "));
    return builder
        .addMethod(copyConstructor.build())
        .addMethod(
            MethodSpec.methodBuilder("build")
                .addModifiers(Modifier.PUBLIC)
                .returns(struct.className())
                .addStatement("return new $T($L)", struct.className(), arguments)
                .build());
  }
}
