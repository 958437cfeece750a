package io.quorumlog.metadata;

import java.util.Comparator;

/**
 * One access control entry with the resources that it applies to. The codes are those of Kafka's
 * {@code ResourceType} and {@code AclOperation}.
 *
 * @param principal such as {@code User:alice}, or {@link #WILDCARD_PRINCIPAL}
 * @param host a client's address, or {@link #WILDCARD}
 * @param resourceName a name, a prefix if {@code isPrefixed}, or else {@link #WILDCARD}
 */
public record Acl(
    String principal,
    String host,
    int resourceTypeCode,
    String resourceName,
    boolean isPrefixed,
    int operationCode,
    boolean isAllow)
    implements Comparable<Acl> {
  public static final String WILDCARD = "*";
  public static final String WILDCARD_PRINCIPAL = "User:*";

  private static final Comparator<Acl> ORDER =
      Comparator.comparing(Acl::principal)
          .thenComparingInt(Acl::resourceTypeCode)
          .thenComparing(Acl::resourceName)
          .thenComparing(Acl::isPrefixed)
          .thenComparing(Acl::host)
          .thenComparingInt(Acl::operationCode)
          .thenComparing(Acl::isAllow);

  public Acl {
    // An operation is a bit of an int.
    if (operationCode < 0 || operationCode >= Integer.SIZE - 1 || resourceName.isEmpty()) {
      throw new IllegalArgumentException(
          "invalid ACL: operationCode=%d, resourceName='%s'"
              .formatted(operationCode, resourceName));
    }
  }

  public boolean appliesToHost(String clientHost) {
    return host.equals(WILDCARD) || host.equals(clientHost);
  }

  @Override
  public int compareTo(Acl other) {
    return ORDER.compare(this, other);
  }
}
