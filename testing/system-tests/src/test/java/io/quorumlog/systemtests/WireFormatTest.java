package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.runtime.VersionedFile;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A record's declaration is its format, so a refactoring could keep two releases from running
 * together.
 */
class WireFormatTest {
  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final Set<String> layouts = new TreeSet<>();

  private int level;

  static IntStream listLevels() {
    return IntStream.rangeClosed(MessageLevels.MIN_READABLE, FeatureLevels.LATEST);
  }

  @ParameterizedTest
  @MethodSource("listLevels")
  void keepsEveryLayout(int level) throws Exception {
    this.level = level;
    for (JavaClass owner :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.quorumlog")) {
      for (JavaField field : owner.getFields()) {
        if ((field.getRawType().isEquivalentTo(WireCodec.class)
                || field.getRawType().isEquivalentTo(VersionedFile.class))
            && field.reflect().getGenericType() instanceof ParameterizedType codecType
            && codecType.getActualTypeArguments()[0] instanceof Class<?> rootType
            && existsAtLevel(rootType)) {
          addLayout(rootType);
        }
      }
    }
    String fileName = "wire-formats-%d.txt".formatted(level);
    Path actualFile = Files.write(Path.of("target", fileName), layouts);

    assertThat(actualFile)
        .as("layouts; docs/development/testing.md explains how to add one")
        .hasSameTextualContentAs(Path.of("src/test/resources", fileName));
  }

  private void addLayout(Class<?> type) {
    if (!type.getName().startsWith("io.quorumlog.") || !visitedTypes.add(type)) {
      return;
    }
    Stream<String> parts;
    if (type.isEnum()) {
      parts =
          Arrays.stream(type.getFields())
              .filter(field -> field.isEnumConstant() && existsAtLevel(field))
              .map(WireFormatTest::describeConstant)
              .sorted();
    } else if (type.isRecord()) {
      parts =
          Arrays.stream(type.getRecordComponents())
              .filter(this::existsAtLevel)
              .map(
                  component ->
                      describeType(component.getAnnotatedType())
                          + " "
                          + component.getName()
                          + describeDefault(component));
    } else {
      parts =
          Arrays.stream(type.getPermittedSubclasses())
              .filter(this::existsAtLevel)
              .map(this::describeSubtype)
              .sorted();
    }
    layouts.add(
        type.getCanonicalName().replace("io.quorumlog.", "")
            + parts.collect(Collectors.joining(", ", "(", ")")));
  }

  private boolean existsAtLevel(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= level;
  }

  private static String describeDefault(AnnotatedElement component) {
    Since since = component.getAnnotation(Since.class);
    return since == null || since.defaultValue() == 0 ? "" : " default " + since.defaultValue();
  }

  private static String describeConstant(Field constant) {
    WireTag tag =
        Objects.requireNonNull(
            constant.getAnnotation(WireTag.class), constant + " needs a @WireTag");
    return constant.getName() + "=" + tag.value();
  }

  private String describeSubtype(Class<?> subtype) {
    addLayout(subtype);
    WireTag tag = subtype.getAnnotation(WireTag.class);
    return subtype.getSimpleName() + (tag == null ? "" : "=" + tag.value());
  }

  private String describeType(AnnotatedType type) {
    String suffix = type.isAnnotationPresent(Nullable.class) ? "?" : "";
    if (type instanceof AnnotatedParameterizedType collection) {
      return ((Class<?>) ((ParameterizedType) type.getType()).getRawType()).getSimpleName()
          + Arrays.stream(collection.getAnnotatedActualTypeArguments())
              .map(this::describeType)
              .collect(Collectors.joining(", ", "<", ">"))
          + suffix;
    }
    Class<?> rawType = (Class<?>) type.getType();
    addLayout(rawType);
    return rawType.getSimpleName() + suffix;
  }
}
