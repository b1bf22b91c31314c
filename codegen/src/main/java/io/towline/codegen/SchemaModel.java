package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One annotated record.
 *
 * @param nestedStructs the records declared inside it, at any depth
 * @param apiKey the name of its {@code ApiKey} constant, if it is a request or response
 * @param metadataType -1 unless it is a metadata record
 */
record SchemaModel(
    WireType.Struct root,
    List<WireType.Struct> nestedStructs,
    Versions versions,
    int flexibleSince,
    @Nullable String apiKey,
    boolean isRequest,
    int metadataType) {

  /** Returns the name of the generated top-level class that ends in {@code suffix}. */
  ClassName getGeneratedName(String suffix) {
    return ClassName.get(root.className().packageName(), root.methodSuffix() + suffix);
  }
}
