package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.FieldSpec;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeSpec;
import io.towline.codegen.WireType.Fixed;
import io.towline.codegen.WireType.ListOf;
import io.towline.codegen.WireType.Sized;
import io.towline.codegen.WireType.Struct;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.lang.model.element.Modifier;

/**
 * Generates {@code XCodec}. A struct that several schemas share gets methods in each of their
 * codecs, because its encoding depends on the versions of the enclosing schema.
 */
final class CodecGenerator {
  private final SchemaModel schema;
  private final ClassName name;
  private final TypeSpec.Builder codec;
  private final Defaults defaults = new Defaults();
  private final List<MethodGenerator> generators;
  private final Set<WireType> visitedTypes = new HashSet<>();

  CodecGenerator(SchemaModel schema) {
    this.schema = schema;
    this.name = schema.getGeneratedName("Codec");
    this.codec = TypeSpec.classBuilder(name);
    this.generators =
        List.of(
            new ReadGenerator(schema.getEncodedVersions(), defaults),
            new WriteGenerator(schema.getEncodedVersions(), defaults));
  }

  TypeSpec generate() {
    Struct root = schema.root();
    codec
        .addJavadoc("Reads and writes {@link $T}.\n", root.className())
        .addModifiers(Modifier.PUBLIC, Modifier.FINAL)
        .superclass(ParameterizedTypeName.get(Names.CODEC, root.className()))
        .addField(
            FieldSpec.builder(name, "INSTANCE", Modifier.PUBLIC, Modifier.STATIC, Modifier.FINAL)
                .initializer("new $T()", name)
                .build())
        .addMethod(
            MethodSpec.constructorBuilder()
                .addModifiers(Modifier.PRIVATE)
                .addStatement(
                    "super($T.class, $L, $L, $L, $L)",
                    root.className(),
                    schema.getEncodedVersions().first(),
                    schema.versions().first(),
                    schema.versions().last(),
                    schema.flexibleSince())
                .build())
        .addMethod(
            startOverride("readFields")
                .addParameter(Names.READER, "reader")
                .addParameter(short.class, "version")
                .returns(root.className())
                .addStatement(
                    "return read$L(version, isFlexible(version), reader)", root.methodSuffix())
                .build())
        .addMethod(
            startOverride("writeFields")
                .addParameter(Names.WRITER, "writer")
                .addParameter(root.className(), "value")
                .addParameter(short.class, "version")
                .addStatement(
                    "write$L(version, isFlexible(version), writer, value)", root.methodSuffix())
                .build());
    addMethods(root);
    return codec.addFields(defaults.getConstants()).build();
  }

  private void addMethods(WireType type) {
    if (!visitedTypes.add(type)) {
      return;
    }
    switch (type) {
      case Struct struct -> {
        generators.forEach(generator -> codec.addMethod(generator.generateStructMethod(struct)));
        struct.fields().forEach(field -> addMethods(field.type()));
      }
      case ListOf list -> {
        generators.forEach(generator -> codec.addMethod(generator.generateListMethod(list)));
        addMethods(list.element());
      }
      case Fixed _, Sized _ -> {}
    }
  }

  private static MethodSpec.Builder startOverride(String name) {
    return MethodSpec.methodBuilder(name)
        .addAnnotation(Override.class)
        .addModifiers(Modifier.PROTECTED);
  }
}
