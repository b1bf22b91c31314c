package io.towline.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Wire properties of one {@link Schema} component. A field that a version lacks is not written, and
 * reads as its default.
 */
@Target(ElementType.RECORD_COMPONENT)
@Retention(RetentionPolicy.RUNTIME)
public @interface Field {
  /** The first version that has the field. */
  int since() default 0;

  /** The last version that has the field. */
  int until() default Schema.NEVER;

  /** The tag of a tagged field, which is omitted when it equals its default; -1 if untagged. */
  int tag() default -1;

  /**
   * A number, {@code true}, {@code null} or a string's text. Empty selects zero, false or an empty
   * value.
   */
  String defaultValue() default "";

  /**
   * The first version in which a nullable field may be null. Other versions write null as an empty
   * value.
   */
  int nullableSince() default 0;

  /** Whether an {@code int} is an unsigned 16-bit integer on the wire. */
  boolean uint16() default false;

  /** Whether a string keeps its 16-bit length in flexible versions. */
  boolean neverCompact() default false;
}
