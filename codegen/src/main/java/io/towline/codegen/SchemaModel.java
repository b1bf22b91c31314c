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
    boolean hasRemovedVersions,
    int flexibleSince,
    @Nullable String apiKey,
    boolean isRequest,
    int metadataType) {

  /** Returns the versions that the generated code reads and writes. */
  Versions getEncodedVersions() {
    return hasRemovedVersions ? new Versions(0, versions.last()) : versions;
  }

  /** Returns the name of the generated top-level class that ends in {@code suffix}. */
  ClassName getGeneratedName(String suffix) {
    return ClassName.get(root.className().packageName(), root.methodSuffix() + suffix);
  }
}
