package io.quorumlog.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dependency rules that ARCHITECTURE.md states. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.quorumlog");

  private static final ArchRule DETERMINISM =
      noClasses()
          .that()
          .resideOutsideOfPackages(
              "io.quorumlog.cli..",
              "io.quorumlog.node..",
              "io.quorumlog.launcher..",
              "io.quorumlog.monitoring..",
              "io.quorumlog.operations..",
              "io.quorumlog.verify..",
              "io.quorumlog.bench..",
              "io.quorumlog.harness.load..",
              "io.quorumlog.dump..",
              "io.quorumlog.recovery..",
              "io.quorumlog.convert..",
              "io.quorumlog.runtime.system..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(
              "java.net..",
              "java.nio.file..",
              "io.netty.channel..",
              "io.quorumlog.runtime.system..")
          .orShould()
          .dependOnClassesThat()
          .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
          .orShould()
          .callMethod(System.class, "nanoTime")
          .orShould()
          .callMethod(System.class, "currentTimeMillis")
          .orShould()
          .callMethod(Instant.class, "now")
          .orShould()
          .callMethod(UUID.class, "randomUUID")
          .orShould()
          .callConstructor(Random.class);

  @ParameterizedTest
  @CsvSource({
    "common, ''",
    "runtime, common",
    "protocol, common runtime",
    "raft, common runtime",
    "storage, common runtime",
    "metadata, common runtime raft",
    "controllerclient, common runtime raft metadata",
    "controller, common runtime raft metadata controllerclient protocol",
    "replication, common runtime metadata controllerclient storage",
    "coordinator, common runtime metadata storage replication protocol",
    "tier, common runtime metadata controllerclient storage replication protocol",
    "broker, common runtime raft metadata controllerclient storage replication protocol coordinator tier",
    "monitoring, common runtime raft metadata controllerclient storage replication protocol coordinator tier broker controller",
    "node, common runtime metadata tier broker controller monitoring",
    "harness, ''"
  })
  void dependsOnlyOnAllowedModules(String module, String allowedModules) {
    createModuleRule(module, allowedModules).check(PRODUCT);
  }

  /** Also covers a server module that is added without a row above. */
  @Test
  void keepsToolsAndTestingOutOfServer() throws IOException {
    createPackageRule(listPackages("server"), listPackages("tools", "testing")).check(PRODUCT);
    assertThat(
            createPackageRule(listPackages("tools"), listPackages("server"))
                .evaluate(PRODUCT)
                .hasViolation())
        .isTrue();
  }

  @Test
  void putsOnlyServerModulesOnClassPathOfNode() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../tools/cli/target/lib"));
        var jar =
            new JarFile(
                files
                    .filter(file -> file.getFileName().toString().startsWith("quorumlog-node-"))
                    .findFirst()
                    .orElseThrow()
                    .toFile())) {
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path").split(" "))
          .filteredOn(name -> name.startsWith("quorumlog-"))
          .isNotEmpty()
          .allSatisfy(
              name ->
                  assertThat(Path.of("../../server", name.replaceAll("^quorumlog-|-\\d.*", "")))
                      .isDirectory());
    }
  }

  @Test
  void reachesTimeRandomnessNetworkAndDiskOnlyThroughRuntime() {
    DETERMINISM.check(PRODUCT);
  }

  @Test
  void keepsStorageLayeredAndInternal() {
    slices().matching("io.quorumlog.storage.(*)").should().beFreeOfCycles().check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackage("io.quorumlog.storage..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.quorumlog.storage.*")
                .and(DescribedPredicate.not(resideInAPackage("io.quorumlog.storage.engine"))))
        .check(PRODUCT);
  }

  @Test
  void keepsReplicationLayeredAndInternal() {
    slices().matching("io.quorumlog.replication.(*)").should().beFreeOfCycles().check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackage("io.quorumlog.replication.*")
        .and()
        .doNotHaveSimpleName("BrokerNode")
        .should()
        .dependOnClassesThat(resideInAPackage("io.quorumlog.replication.*"))
        .check(PRODUCT);
  }

  @Test
  void detectsViolations() {
    assertThat(createModuleRule("metadata", "common runtime").evaluate(PRODUCT).hasViolation())
        .isTrue();
    assertThat(
            DETERMINISM
                .evaluate(new ClassFileImporter().importClasses(Clients.class))
                .hasViolation())
        .isTrue();
  }

  private static ArchRule createPackageRule(String[] sourcePackages, String[] forbiddenPackages) {
    return noClasses()
        .that()
        .resideInAnyPackage(sourcePackages)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbiddenPackages);
  }

  /** Returns the top-level packages of the modules in the {@code groups} of the checkout. */
  private static String[] listPackages(String... groups) throws IOException {
    List<String> packages = new ArrayList<>();
    for (String group : groups) {
      try (Stream<Path> paths = Files.walk(Path.of("../..", group), 7)) {
        paths
            .filter(path -> path.getParent().endsWith("src/main/java/io/quorumlog"))
            .forEach(path -> packages.add("io.quorumlog." + path.getFileName() + ".."));
      }
    }
    return packages.toArray(String[]::new);
  }

  private static ArchRule createModuleRule(String module, String allowedModules) {
    String[] allowedPackages =
        Pattern.compile(" ")
            .splitAsStream(module + " " + allowedModules)
            .map(name -> "io.quorumlog." + name + "..")
            .toArray(String[]::new);
    return noClasses()
        .that()
        .resideInAPackage("io.quorumlog." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.quorumlog..")
                .and(DescribedPredicate.not(resideInAnyPackage(allowedPackages))));
  }
}
