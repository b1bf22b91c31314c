package io.towline.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record whose components, in order, are the fields of a wire structure.
 *
 * <p>For a record {@code X} the build generates {@code XCodec.INSTANCE}, a {@link Codec}, and
 * {@code XBuilder}, whose setters start from the field defaults. A nested record {@code X.Y} gets
 * {@code XBuilder.Y}. Schemas may share a top-level record; annotate it to give it a builder.
 *
 * <p>Component types: {@code boolean}, {@code byte}, {@code short}, {@code int}, {@code long},
 * {@code double}, {@code String}, {@link Uuid}, {@code byte[]} (bytes), {@link Records}, {@code
 * int[]}, {@code long[]}, a record, and a {@code List} of strings, UUIDs, boxed numbers or records.
 * JSpecify's {@code Nullable} marks a nullable field. Decoded arrays and lists must not be
 * modified.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
public @interface Schema {
  /** A version number above every real version. */
  int NEVER = Short.MAX_VALUE;

  /** The API of a request or response; empty for any other structure. */
  ApiKey[] api() default {};

  /** The type number of a metadata record; -1 for any other structure. */
  int metadataType() default -1;

  int minVersion() default 0;

  int maxVersion() default 0;

  /**
   * Whether the fields also describe the versions below {@link #minVersion}, which Kafka 4.0
   * removed. A 3.9 broker forwards them, although the controller does not advertise them.
   */
  boolean hasRemovedVersions() default false;

  /** The first version with compact lengths and tagged fields, or {@link #NEVER}. */
  int flexibleSince();
}
