package io.towline.codegen;

import javax.lang.model.element.Element;

/** A mistake in a schema record, reported as a compiler error at {@link #getElement}. */
final class SchemaException extends RuntimeException {
  private final transient Element element;

  SchemaException(Element element, String message) {
    super(message);
    this.element = element;
  }

  Element getElement() {
    return element;
  }
}
