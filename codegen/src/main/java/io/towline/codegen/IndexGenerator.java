package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import com.palantir.javapoet.TypeSpec;
import com.palantir.javapoet.WildcardTypeName;
import java.util.List;
import java.util.function.Function;
import javax.lang.model.element.Modifier;

/** Generates {@code SchemaIndex}: switches that load only the codec that is asked for. */
final class IndexGenerator {
  private static final TypeName ANY_CODEC =
      Names.markNullable(
          ParameterizedTypeName.get(Names.CODEC, WildcardTypeName.subtypeOf(Object.class)));

  private IndexGenerator() {}

  static TypeSpec generate(List<SchemaModel> schemas) {
    var messages = schemas.stream().filter(schema -> schema.apiKey() != null).toList();
    var requests = messages.stream().filter(SchemaModel::isRequest).toList();
    var responses = messages.stream().filter(schema -> !schema.isRequest()).toList();
    var records = schemas.stream().filter(schema -> schema.metadataType() >= 0).toList();
    TypeName text = ClassName.get(String.class);
    Function<SchemaModel, CodeBlock> apiKeyCase =
        schema -> CodeBlock.of("$L -> $L", schema.apiKey(), formatCodec(schema));
    return TypeSpec.classBuilder(Names.SCHEMA_INDEX)
        .addModifiers(Modifier.FINAL)
        .addMethod(
            generateSwitch("findRequestCodec", Names.API_KEY, ANY_CODEC, requests, apiKeyCase))
        .addMethod(
            generateSwitch("findResponseCodec", Names.API_KEY, ANY_CODEC, responses, apiKeyCase))
        .addMethod(
            generateSwitch(
                "findApiKey",
                text,
                Names.markNullable(Names.API_KEY),
                requests,
                schema ->
                    CodeBlock.of(
                        "$S -> $T.$L", getBinaryName(schema), Names.API_KEY, schema.apiKey())))
        .addMethod(
            generateSwitch(
                "findMetadataCodec",
                TypeName.INT,
                ANY_CODEC,
                records,
                schema -> CodeBlock.of("$L -> $L", schema.metadataType(), formatCodec(schema))))
        .addMethod(
            generateSwitch(
                "findMetadataType",
                text,
                Names.markNullable(TypeName.INT.box()),
                records,
                schema -> CodeBlock.of("$S -> $L", getBinaryName(schema), schema.metadataType())))
        .build();
  }

  private static MethodSpec generateSwitch(
      String name,
      TypeName keyType,
      TypeName resultType,
      List<SchemaModel> schemas,
      Function<SchemaModel, CodeBlock> formatCase) {
    var method =
        MethodSpec.methodBuilder(name)
            .addModifiers(Modifier.STATIC)
            .addParameter(keyType, "key")
            .returns(resultType)
            .beginControlFlow("return switch (key)");
    schemas.forEach(schema -> method.addStatement("case $L", formatCase.apply(schema)));
    return method.addStatement("default -> null").addCode("$<};\n").build();
  }

  private static CodeBlock formatCodec(SchemaModel schema) {
    return CodeBlock.of("$T.INSTANCE", schema.getGeneratedName("Codec"));
  }

  private static String getBinaryName(SchemaModel schema) {
    return schema.root().className().reflectionName();
  }
}
