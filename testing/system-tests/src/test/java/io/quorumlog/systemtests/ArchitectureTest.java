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
import java.time.Instant;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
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
              "io.quorumlog.launcher..",
              "io.quorumlog.monitoring..",
              "io.quorumlog.operations..",
              "io.quorumlog.verify..",
              "io.quorumlog.bench..",
              "io.quorumlog.dump..",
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
    "broker, common runtime raft metadata controllerclient storage replication protocol coordinator",
    "monitoring, common runtime raft metadata storage replication protocol coordinator broker controller"
  })
  void dependsOnlyOnAllowedModules(String module, String allowedModules) {
    createModuleRule(module, allowedModules).check(PRODUCT);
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
  void detectsViolations() {
    assertThat(createModuleRule("metadata", "common runtime").evaluate(PRODUCT).hasViolation())
        .isTrue();
    assertThat(
            DETERMINISM
                .evaluate(new ClassFileImporter().importClasses(Clients.class))
                .hasViolation())
        .isTrue();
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
