package io.quorumlog.common.wire;

/** A value has no encoding at the requested feature level. See {@link Since}. */
public final class LevelTooLowException extends IllegalStateException {
  private final int requiredLevel;

  LevelTooLowException(String elementName, int requiredLevel, int level) {
    super(
        "%s needs feature level %d, but is encoded at level=%d"
            .formatted(elementName, requiredLevel, level));
    this.requiredLevel = requiredLevel;
  }

  public int getRequiredLevel() {
    return requiredLevel;
  }
}
