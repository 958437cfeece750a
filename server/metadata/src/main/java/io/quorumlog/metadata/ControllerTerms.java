package io.quorumlog.metadata;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The latest terms of active controllers, in log order. Each has a random id, so a restored copy of
 * a cluster shares no later term with its original.
 */
public record ControllerTerms(List<Term> terms) {
  private static final int MAX_TERM_COUNT = 256;
  static final ControllerTerms EMPTY = new ControllerTerms(List.of());

  /** A term, and the end offset of the last image before it. */
  public record Term(UUID termId, long startOffset) {}

  /** Returns whether this history includes the image with {@code endOffset} of that term. */
  public boolean containsPosition(UUID termId, long endOffset) {
    for (Term term : terms.reversed()) {
      if (term.termId().equals(termId)) {
        return true;
      }
      if (term.startOffset() < endOffset) {
        return false;
      }
    }
    return false;
  }

  /**
   * Returns the terms that contain the positions of all {@code images}, whose histories may have
   * diverged. Each term starts where the one with the next lower end offset ends.
   */
  public static ControllerTerms mergeHistories(List<ClusterImage> images) {
    Map<UUID, Long> endOffsetsByTermId = new LinkedHashMap<>();
    // An image may have dropped the terms below its first one.
    long startOffset = 0;
    for (ClusterImage image : images) {
      List<Term> terms = image.getControllerTerms().terms();
      startOffset = Math.max(startOffset, terms.isEmpty() ? 0 : terms.getFirst().startOffset());
      for (int index = 0; index < terms.size(); index++) {
        long endOffset =
            index + 1 < terms.size() ? terms.get(index + 1).startOffset() : image.getEndOffset();
        endOffsetsByTermId.merge(terms.get(index).termId(), endOffset, Math::max);
      }
    }
    List<Map.Entry<UUID, Long>> termEnds = new ArrayList<>(endOffsetsByTermId.entrySet());
    termEnds.sort(Map.Entry.comparingByValue());
    ControllerTerms merged = EMPTY;
    for (Map.Entry<UUID, Long> termEnd : termEnds) {
      if (termEnd.getValue() >= startOffset) {
        merged = merged.addTerm(new Term(termEnd.getKey(), startOffset));
        startOffset = termEnd.getValue();
      }
    }
    return merged;
  }

  ControllerTerms addTerm(Term term) {
    return new ControllerTerms(
        Stream.concat(terms.stream(), Stream.of(term))
            .skip(terms.size() < MAX_TERM_COUNT ? 0 : 1)
            .toList());
  }
}
