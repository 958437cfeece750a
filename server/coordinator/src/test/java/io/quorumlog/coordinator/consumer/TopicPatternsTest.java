package io.quorumlog.coordinator.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopicPatternsTest {
  /** The instructions that every program has. */
  private static final int FIXED_INSTRUCTION_COUNT = 2;

  private static final List<String> FRAGMENTS =
      List.of(
          "a",
          "b",
          ".",
          "(",
          "(",
          ")",
          ")",
          "(?:",
          "(?i)",
          "(?P<n>",
          "|",
          "*",
          "+",
          "?",
          "{7}",
          "{0,5}",
          "{3,}",
          "{0}",
          "{07}",
          "{",
          "}",
          "[",
          "[^",
          "]",
          "-",
          "[:alpha:]",
          "\\",
          "\\Q",
          "\\E",
          "\\d",
          "\\pL",
          "\\p{Greek}",
          "\\x{41}",
          "\\x41",
          "\\101",
          "^",
          "$",
          "\\b");

  @Test
  void estimateBoundsTheCompiledProgram() {
    var random = new SplittableRandom(1);
    int validCount = 0;
    for (int round = 0; round < 200_000; round++) {
      String regex =
          random
              .ints(1 + random.nextInt(12), 0, FRAGMENTS.size())
              .mapToObj(FRAGMENTS::get)
              .collect(Collectors.joining());
      long estimate = TopicPatterns.estimateExpandedLength(regex);
      Pattern pattern = compileIfValid(regex);
      if (pattern != null) {
        validCount++;
        assertThat(estimate + FIXED_INSTRUCTION_COUNT)
            .as(regex)
            .isGreaterThanOrEqualTo(pattern.programSize());
      }
    }
    assertThat(validCount).isGreaterThan(10_000);
  }

  static Stream<IntFunction<String>> listPatternFamilies() {
    return Stream.of(
        count -> "((.?){%d}){2}".formatted(count),
        count -> "(?:.?.*){%d}".formatted(count),
        count -> "(?:^|a|$){%d}".formatted(count),
        count -> "(.{0,%d}){0,2}".formatted(count),
        count -> "(.{1,1000}){1,%d}".formatted(count),
        count -> "(".repeat(count) + ".{1,1000}" + ")?".repeat(count),
        count -> "(?:".repeat(count) + ".{1,1000}" + ")+".repeat(count),
        count -> "a?b*".repeat(count),
        count -> "a*|".repeat(count));
  }

  /** The stack is three quarters of a thread's default. */
  @ParameterizedTest
  @MethodSource("listPatternFamilies")
  void largestAdmittedPatternFitsTheStack(IntFunction<String> family) throws Exception {
    var task =
        new FutureTask<>(
            () -> {
              int count = 1000;
              while (TopicPatterns.validateRegex(family.apply(count)) != null) {
                count--;
              }
              return TopicPatterns.compileRegex(family.apply(count)).matches("a");
            });
    new Thread(null, task, "pattern", 768 << 10).start();

    assertThat(task.get()).isTrue();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void foldsEveryCodePointInBoundedTime() {
    for (int codePoint = 0x80; codePoint < 0x20000; codePoint++) {
      assertThat(
              TopicPatterns.compileRegex(
                      "(?i)\\x{%x}|%s|A".formatted(codePoint, Character.toString(codePoint)))
                  .matches("a"))
          .isTrue();
    }
  }

  private static @Nullable Pattern compileIfValid(String regex) {
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException _) {
      return null;
    }
  }
}
