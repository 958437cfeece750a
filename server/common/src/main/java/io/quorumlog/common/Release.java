package io.quorumlog.common;

/** Identifies this build. */
public final class Release {
  /** The version in {@code pom.xml}. */
  public static final String NUMBER = "0.9.0";

  private Release() {}
}
