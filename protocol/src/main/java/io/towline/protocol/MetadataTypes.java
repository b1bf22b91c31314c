package io.towline.protocol;

import org.jspecify.annotations.Nullable;

/** Maps between metadata record classes, type numbers and codecs, which are loaded on first use. */
public final class MetadataTypes {
  private MetadataTypes() {}

  /** Returns the codec of the metadata record {@code type}, or null if the type is unknown. */
  public static @Nullable Codec<?> findCodec(int type) {
    return SchemaIndex.findMetadataCodec(type);
  }

  /** Returns the type number of a metadata record class. */
  public static int getType(Class<?> recordClass) {
    Integer type = SchemaIndex.findMetadataType(recordClass.getName());
    if (type == null) {
      throw new IllegalArgumentException(recordClass + " has no @Schema(metadataType)");
    }
    return type;
  }
}
