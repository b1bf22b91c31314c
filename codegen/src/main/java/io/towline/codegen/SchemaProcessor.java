package io.towline.codegen;

import com.palantir.javapoet.JavaFile;
import com.palantir.javapoet.TypeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Set;
import javax.annotation.processing.AbstractProcessor;
import javax.annotation.processing.RoundEnvironment;
import javax.annotation.processing.SupportedAnnotationTypes;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.Element;
import javax.lang.model.element.TypeElement;

/** Generates a codec and a builder for each schema record, and the protocol module's index. */
@SupportedAnnotationTypes("io.towline.protocol.Schema")
public final class SchemaProcessor extends AbstractProcessor {
  @Override
  public SourceVersion getSupportedSourceVersion() {
    return SourceVersion.latestSupported();
  }

  @Override
  public boolean process(Set<? extends TypeElement> annotations, RoundEnvironment round) {
    var schemas = new ArrayList<SchemaModel>();
    for (Element element :
        round.getElementsAnnotatedWithAny(annotations.toArray(TypeElement[]::new))) {
      try {
        SchemaModel schema = SchemaParser.parseSchema((TypeElement) element);
        String packageName = schema.root().className().packageName();
        writeClass(packageName, new CodecGenerator(schema).generate());
        writeClass(packageName, BuilderGenerator.generate(schema));
        schemas.add(schema);
      } catch (SchemaException e) {
        processingEnv.getMessager().printError(e.toString(), e.getElement());
      }
    }
    // Only the module that declares ApiKey has an index; other modules name their codecs directly.
    if (round.getRootElements().stream()
        .anyMatch(element -> element.toString().equals(Names.API_KEY.canonicalName()))) {
      schemas.sort(Comparator.comparing(schema -> schema.root().className()));
      writeClass(Names.SCHEMA_INDEX.packageName(), IndexGenerator.generate(schemas));
    }
    return false;
  }

  private void writeClass(String packageName, TypeSpec type) {
    try {
      JavaFile.builder(packageName, type).build().writeTo(processingEnv.getFiler());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
