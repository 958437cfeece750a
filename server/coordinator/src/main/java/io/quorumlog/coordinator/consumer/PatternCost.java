package io.quorumlog.coordinator.consumer;

import java.util.ArrayDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds on the program that RE2/J compiles from a regular expression, found without
 * compiling it. They mean nothing for a malformed expression, which RE2/J refuses before it expands
 * anything.
 *
 * @param emptyStepCount the longest path of instructions that consume no character. The matcher
 *     recurses once for each.
 */
record PatternCost(long instructionCount, long emptyStepCount, boolean matchesEmpty) {
  /** Exceeds every limit, and keeps the products from overflowing. */
  private static final long MAX_COUNT = Integer.MAX_VALUE;

  private static final PatternCost NOTHING = new PatternCost(0, 0, true);
  private static final PatternCost CHARACTER = new PatternCost(1, 0, false);
  private static final PatternCost EMPTY_STEP = new PatternCost(1, 1, true);

  private static final String NAMED_CLASS = "\\\\[dDsSwW]|\\\\[pP](?:\\{[^}]*\\}|.)";
  private static final String LITERAL = "(?:\\\\x\\{[^}]*\\}|\\\\x..|\\\\[0-7]{1,3}|\\\\.|.)";

  private static final Pattern TOKEN =
      Pattern.compile(
          "\\\\Q(?<quoted>.*?)(?:\\\\E|\\z)"
              + "|(?<flags>\\(\\?[a-zA-Z-]*\\))"
              + "|\\(\\?(?:[a-zA-Z-]*:|P?<\\w*>)"
              + "|(?:\\{(?<min>0|[1-9]\\d{0,3})(?:,(?<max>0|[1-9]\\d{0,3})?)?\\}|(?<operator>[*+?]))\\??"
              + "|(?<assertion>[$^]|\\\\[AbBz])"
              + "|\\[\\^?|"
              + NAMED_CLASS
              + "|"
              + LITERAL,
          Pattern.DOTALL);

  private static final Pattern CLASS_ITEM =
      Pattern.compile(
          "\\[:\\^?[a-z]+:\\]|" + NAMED_CLASS + "|" + LITERAL + "(?:-(?!\\])" + LITERAL + ")?",
          Pattern.DOTALL);

  PatternCost {
    instructionCount = Math.min(instructionCount, MAX_COUNT);
    emptyStepCount = Math.min(emptyStepCount, instructionCount);
  }

  /** The part of a parenthesized group, or of the whole expression, that has been read. */
  private static final class OpenGroup {
    private @Nullable PatternCost alternatives;
    private PatternCost prefix = NOTHING;
    private PatternCost lastElement = NOTHING;

    void addElement(PatternCost element) {
      prefix = prefix.concatenate(lastElement);
      lastElement = element;
    }

    PatternCost closeAlternative() {
      PatternCost sequence = prefix.concatenate(lastElement).concatenate(EMPTY_STEP);
      alternatives = alternatives == null ? sequence : alternatives.addAlternative(sequence);
      prefix = NOTHING;
      lastElement = NOTHING;
      return alternatives;
    }
  }

  static PatternCost estimateCost(String regex) {
    ArrayDeque<OpenGroup> enclosingGroups = new ArrayDeque<>();
    OpenGroup group = new OpenGroup();
    Matcher token = TOKEN.matcher(regex);
    for (int index = 0; token.find(index); ) {
      index = token.end();
      if (token.group("flags") != null) {
        continue;
      }
      if (token.group("quoted") != null) {
        for (int count = token.group("quoted").length(); count > 0; count--) {
          group.addElement(CHARACTER);
        }
      } else if (token.group("min") != null || token.group("operator") != null) {
        group.lastElement = group.lastElement.applyRepetition(token);
      } else if (token.group("assertion") != null) {
        group.addElement(EMPTY_STEP);
      } else if (token.group().startsWith("(")) {
        enclosingGroups.push(group);
        group = new OpenGroup();
      } else if (token.group().equals(")") && !enclosingGroups.isEmpty()) {
        PatternCost content = group.closeAlternative();
        group = enclosingGroups.pop();
        group.addElement(EMPTY_STEP.concatenate(content).concatenate(EMPTY_STEP));
      } else if (token.group().equals("|")) {
        group.closeAlternative();
      } else {
        index = token.group().startsWith("[") ? skipClass(regex, index) : index;
        group.addElement(CHARACTER);
      }
    }
    return group.closeAlternative();
  }

  /**
   * Returns the index after the class whose first item, which may be "]", is at {@code startIndex}.
   */
  private static int skipClass(String regex, int startIndex) {
    Matcher item = CLASS_ITEM.matcher(regex);
    int index = startIndex;
    while ((index == startIndex || !regex.startsWith("]", index)) && item.find(index)) {
      index = item.end();
    }
    return Math.min(regex.length(), index + 1);
  }

  private PatternCost concatenate(PatternCost next) {
    return new PatternCost(
        instructionCount + next.instructionCount,
        emptyStepCount + next.emptyStepCount,
        matchesEmpty && next.matchesEmpty);
  }

  private PatternCost addAlternative(PatternCost other) {
    return new PatternCost(
        instructionCount + other.instructionCount + 1,
        emptyStepCount + other.emptyStepCount + 1,
        matchesEmpty || other.matchesEmpty);
  }

  private PatternCost applyRepetition(Matcher token) {
    if (token.group("operator") != null) {
      return new PatternCost(
          instructionCount + 2,
          emptyStepCount + 2,
          matchesEmpty || !token.group("operator").equals("+"));
    }
    int minCount = Integer.parseInt(token.group("min"));
    int maxCount = token.group("max") == null ? minCount : Integer.parseInt(token.group("max"));
    int copyCount = Math.max(1, maxCount);
    // A path crosses all copies only if they can be empty. Otherwise it leaves one and enters the
    // next.
    return new PatternCost(
        copyCount * instructionCount + Math.max(0, maxCount - minCount) + 2,
        (matchesEmpty ? copyCount * (emptyStepCount + 1) : Math.min(2, copyCount) * emptyStepCount)
            + 2,
        matchesEmpty || minCount == 0);
  }
}
