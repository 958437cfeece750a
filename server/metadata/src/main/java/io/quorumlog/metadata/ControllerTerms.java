package io.quorumlog.metadata;

import java.util.List;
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

  ControllerTerms addTerm(Term term) {
    return new ControllerTerms(
        Stream.concat(terms.stream(), Stream.of(term))
            .skip(terms.size() < MAX_TERM_COUNT ? 0 : 1)
            .toList());
  }
}
