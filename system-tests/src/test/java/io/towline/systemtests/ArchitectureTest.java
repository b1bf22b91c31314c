package io.towline.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the classes and libraries that the distribution ships. */
@Tag("smoke")
class ArchitectureTest {
  private static final Path LIBRARY_DIRECTORY =
      Distribution.getOutputDirectory("server").resolve("dist/lib");
  private static JavaClasses shippedClasses;

  @BeforeAll
  static void importClasses() throws IOException {
    var urls = new ArrayList<URL>();
    for (String name : listLibraries()) {
      if (name.contains("towline-")) {
        urls.add(URI.create("jar:" + LIBRARY_DIRECTORY.resolve(name).toUri() + "!/").toURL());
      }
    }
    shippedClasses = new ClassFileImporter().importUrls(urls);
  }

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "config, config",
    "storage, protocol config",
    "network, protocol config",
    "metadata, protocol config",
    "raft, protocol config storage network",
    "node, protocol config storage network raft metadata",
    "coordinator, protocol config metadata",
    "controller, protocol config storage network raft metadata node",
    "broker, protocol config storage network raft metadata node coordinator"
  })
  void dependsOnlyOnLowerModules(String module, String lowerModules) {
    String[] allowedPackages =
        Stream.of((module + " " + lowerModules).split(" "))
            .map(name -> "io.towline." + name + "..")
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage("io.towline." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            resideOutsideOfPackage("io.towline..").or(resideInAnyPackage(allowedPackages)))
        .check(shippedClasses);
  }

  /** The classes of {@code parent} itself count as one more subpackage. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "protocol",
        "config",
        "storage",
        "network",
        "network.transport",
        "metadata",
        "raft",
        "raft.core",
        "node",
        "controller",
        "coordinator",
        "broker",
        "server"
      })
  void hasNoCycleBetweenSubpackages(String parent) {
    slices()
        .assignedFrom(new Subpackages("io.towline." + parent))
        .should()
        .beFreeOfCycles()
        // This generated class lists every codec.
        .ignoreDependency(simpleName("SchemaIndex"), alwaysTrue())
        .check(shippedClasses);
  }

  @Test
  void hasNoRepeatedClassName() {
    assertThat(shippedClasses.stream().filter(JavaClass::isTopLevelClass))
        .extracting(JavaClass::getSimpleName)
        .filteredOn(name -> !name.equals("package-info"))
        .doesNotHaveDuplicates();
  }

  @Test
  void keepsTheWriteAheadLogInsideStorage() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.towline.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.towline.storage.wal..")
        .check(shippedClasses);
  }

  @Test
  void keepsRaftCoreFreeOfIoAndClocks() {
    noClasses()
        .that()
        .resideInAPackage("io.towline.raft.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.towline.network..", "io.netty..", "java.nio.channels..", "java.nio.file..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(shippedClasses);
  }

  @Test
  void shipsNoApacheKafkaCode() throws IOException {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.kafka..")
        .check(shippedClasses);
    assertThat(listLibraries()).isNotEmpty().noneMatch(name -> name.contains("kafka"));
  }

  private static List<String> listLibraries() throws IOException {
    try (Stream<Path> files = Files.list(LIBRARY_DIRECTORY)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  private record Subpackages(String parent) implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
      String name = javaClass.getPackageName() + ".";
      return name.startsWith(parent + ".")
          ? SliceIdentifier.of(
              parent + "." + name.substring(parent.length() + 1).split("\\.", -1)[0])
          : SliceIdentifier.ignore();
    }

    @Override
    public String getDescription() {
      return "the subpackages of " + parent;
    }
  }
}
