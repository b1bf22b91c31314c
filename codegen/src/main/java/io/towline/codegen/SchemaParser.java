package io.towline.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;
import io.towline.codegen.WireType.Fixed;
import io.towline.codegen.WireType.ListOf;
import io.towline.codegen.WireType.Sized;
import io.towline.codegen.WireType.Struct;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.lang.model.AnnotatedConstruct;
import javax.lang.model.element.AnnotationMirror;
import javax.lang.model.element.AnnotationValue;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.RecordComponentElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;

/** Builds the model of a schema from its record and annotations. */
final class SchemaParser {
  private SchemaParser() {}

  static SchemaModel parseSchema(TypeElement record) {
    if (record.getKind() != ElementKind.RECORD) {
      throw new SchemaException(record, "@Schema requires a record");
    }
    var values = readAnnotation(record, Names.SCHEMA);
    String apiKey = null;
    if (values.get("api") instanceof List<?> keys && !keys.isEmpty()) {
      apiKey = ((Element) ((AnnotationValue) keys.getFirst()).getValue()).getSimpleName() + "";
    }
    boolean isRequest =
        record.getInterfaces().stream().anyMatch(type -> getClassName(type).equals(Names.REQUEST));
    var nestedStructs = new ArrayList<Struct>();
    collectNestedStructs(record, nestedStructs);
    return new SchemaModel(
        parseStruct(record),
        nestedStructs,
        new Versions(getInt(values, "minVersion", 0), getInt(values, "maxVersion", 0)),
        Boolean.TRUE.equals(values.get("hasRemovedVersions")),
        getInt(values, "flexibleSince", Versions.NEVER),
        apiKey,
        isRequest,
        getInt(values, "metadataType", -1));
  }

  private static void collectNestedStructs(TypeElement outer, List<Struct> structs) {
    for (TypeElement nested : ElementFilter.typesIn(outer.getEnclosedElements())) {
      if (nested.getKind() == ElementKind.RECORD) {
        structs.add(parseStruct(nested));
        collectNestedStructs(nested, structs);
      }
    }
  }

  private static Struct parseStruct(TypeElement record) {
    var fields = new ArrayList<FieldModel>();
    var tags = new HashSet<Integer>();
    for (RecordComponentElement component : record.getRecordComponents()) {
      FieldModel field = parseField(component);
      if (field.isTagged() && !tags.add(field.tag())) {
        throw new SchemaException(record, "Duplicate tag=" + field.tag() + " on " + field.name());
      }
      fields.add(field);
    }
    return new Struct(ClassName.get(record), fields);
  }

  private static FieldModel parseField(RecordComponentElement component) {
    var values = readAnnotation(component, Names.FIELD);
    TypeMirror mirror = component.asType();
    boolean nullable = findAnnotation(mirror, Names.NULLABLE).isPresent();
    WireType type =
        Boolean.TRUE.equals(values.get("uint16")) ? Fixed.UINT16 : parseType(mirror, component);
    TypeName javaType = TypeName.get(mirror).withoutAnnotations();
    var field =
        new FieldModel(
            component.getSimpleName().toString(),
            type,
            nullable ? Names.markNullable(javaType) : javaType,
            new Versions(getInt(values, "since", 0), getInt(values, "until", Versions.NEVER)),
            nullable,
            new Versions(getInt(values, "nullableSince", 0), Versions.NEVER),
            getInt(values, "tag", -1),
            (String) values.getOrDefault("defaultValue", ""),
            Boolean.TRUE.equals(values.get("neverCompact")));
    if (nullable && type instanceof Fixed) {
      throw createError(component, "has a fixed size and cannot be @Nullable");
    }
    if (field.defaultsToNull() && !nullable) {
      throw createError(component, "has defaultValue=null but is not @Nullable");
    }
    return field;
  }

  private static WireType parseType(TypeMirror type, RecordComponentElement component) {
    return switch (type.getKind()) {
      case BOOLEAN -> Fixed.BOOLEAN;
      case BYTE -> Fixed.BYTE;
      case SHORT -> Fixed.SHORT;
      case INT -> Fixed.INT;
      case LONG -> Fixed.LONG;
      case DOUBLE -> Fixed.DOUBLE;
      case ARRAY ->
          switch (((ArrayType) type).getComponentType().getKind()) {
            case BYTE -> Sized.BYTES;
            case INT -> Sized.INTS;
            case LONG -> Sized.LONGS;
            default -> throw createError(component, "has unsupported type " + type);
          };
      case DECLARED -> parseDeclaredType((DeclaredType) type, component);
      default -> throw createError(component, "has unsupported type " + type);
    };
  }

  private static WireType parseDeclaredType(DeclaredType type, RecordComponentElement component) {
    ClassName className = getClassName(type);
    if (className.isBoxedPrimitive()) {
      return Fixed.valueOf(className.unbox().toString().toUpperCase(Locale.ROOT));
    }
    if (className.equals(Names.UUID)) {
      return Fixed.UUID;
    }
    if (className.equals(Names.RECORDS)) {
      return Sized.RECORDS;
    }
    if (className.equals(ClassName.get(String.class))) {
      return Sized.STRING;
    }
    if (className.equals(ClassName.get(List.class))
        && type.getTypeArguments().getFirst() instanceof DeclaredType element) {
      return new ListOf(parseDeclaredType(element, component), getClassName(element));
    }
    if (type.asElement().getKind() == ElementKind.RECORD) {
      return parseStruct((TypeElement) type.asElement());
    }
    throw createError(component, "has unsupported type " + type);
  }

  private static SchemaException createError(RecordComponentElement component, String problem) {
    return new SchemaException(component, "Field " + component.getSimpleName() + " " + problem);
  }

  private static ClassName getClassName(TypeMirror type) {
    return ClassName.get((TypeElement) ((DeclaredType) type).asElement());
  }

  private static Optional<? extends AnnotationMirror> findAnnotation(
      AnnotatedConstruct construct, ClassName annotation) {
    return construct.getAnnotationMirrors().stream()
        .filter(mirror -> getClassName(mirror.getAnnotationType()).equals(annotation))
        .findFirst();
  }

  /** Returns the explicit values of an annotation, or none if it is absent. */
  private static Map<String, Object> readAnnotation(Element element, ClassName annotation) {
    var values = new HashMap<String, Object>();
    findAnnotation(element, annotation)
        .map(AnnotationMirror::getElementValues)
        .orElse(Map.of())
        .forEach((key, value) -> values.put(key.getSimpleName().toString(), value.getValue()));
    return values;
  }

  private static int getInt(Map<String, Object> values, String name, int defaultValue) {
    return values.get(name) instanceof Number value ? value.intValue() : defaultValue;
  }
}
