package io.quorumlog.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The ACLs of one principal, indexed so that a lookup takes logarithmic time and allocates nothing.
 * Immutable.
 */
public final class PrincipalAcls {
  public static final PrincipalAcls EMPTY = new PrincipalAcls("", new TreeSet<>());

  /**
   * The ACLs with one resource type and name, which is the range from {@code startIndex} to {@code
   * endIndex}.
   *
   * @param parent the group with the longest name that is a proper prefix of this one's
   */
  private record NameGroup(
      int resourceTypeCode, String name, int startIndex, int endIndex, @Nullable NameGroup parent) {
    boolean isPrefixOf(int typeCode, String resourceName) {
      return resourceTypeCode == typeCode && resourceName.startsWith(name);
    }
  }

  private final String principal;
  private final List<Acl> acls;
  private final long nameCharacterCount;
  private final long footprintBytes;
  private final List<NameGroup> groups = new ArrayList<>();

  PrincipalAcls(String principal, java.util.SortedSet<Acl> sortedAcls) {
    this.principal = principal;
    acls = sortedAcls.stream().map(acl -> deduplicateStrings(acl, principal)).toList();
    footprintBytes = MetadataFootprint.estimateAcls(principal, acls);
    nameCharacterCount =
        acls.stream()
            .mapToLong(acl -> acl.principal().length() + acl.resourceName().length())
            .sum();
    for (int startIndex = 0, endIndex = 0; startIndex < acls.size(); startIndex = endIndex) {
      Acl first = acls.get(startIndex);
      while (endIndex < acls.size()
          && acls.get(endIndex).resourceTypeCode() == first.resourceTypeCode()
          && acls.get(endIndex).resourceName().equals(first.resourceName())) {
        endIndex++;
      }
      groups.add(
          new NameGroup(
              first.resourceTypeCode(),
              first.resourceName(),
              startIndex,
              endIndex,
              findLongestPrefix(first.resourceTypeCode(), first.resourceName())));
    }
  }

  /** Each decoded ACL has its own copies of the principal and of the wildcard host. */
  private static Acl deduplicateStrings(Acl acl, String principal) {
    return new Acl(
        principal,
        acl.host().equals(Acl.WILDCARD) ? Acl.WILDCARD : acl.host(),
        acl.resourceTypeCode(),
        acl.resourceName(),
        acl.isPrefixed(),
        acl.operationCode(),
        acl.isAllow());
  }

  long getFootprintBytes() {
    return footprintBytes;
  }

  public String getPrincipal() {
    return principal;
  }

  /** Returns the ACLs in their natural order. */
  public List<Acl> getAcls() {
    return acls;
  }

  long getNameCharacterCount() {
    return nameCharacterCount;
  }

  public boolean containsAcl(Acl acl) {
    return Collections.binarySearch(acls, acl) >= 0;
  }

  /**
   * Returns the operations of the ACLs that match a resource and a client's host: bit {@code code}
   * for each allowed one, and bit {@code 32 + code} for each denied one.
   */
  public long findOperationBits(int resourceTypeCode, String resourceName, String host) {
    return collectBits(resourceTypeCode, resourceName, host, true)
        | collectBits(resourceTypeCode, Acl.WILDCARD, host, false);
  }

  private long collectBits(
      int resourceTypeCode, String name, String host, boolean includesPrefixed) {
    long bits = 0;
    for (NameGroup group = findLongestPrefix(resourceTypeCode, name);
        group != null;
        group = group.parent) {
      for (int index = group.startIndex; index < group.endIndex; index++) {
        Acl acl = acls.get(index);
        if ((acl.isPrefixed() ? includesPrefixed : group.name.length() == name.length())
            && acl.appliesToHost(host)) {
          bits |= 1L << (acl.operationCode() + (acl.isAllow() ? 0 : Integer.SIZE));
        }
      }
    }
    return bits;
  }

  /**
   * Every prefix of a name is also a prefix of the greatest group that does not exceed that name.
   */
  private @Nullable NameGroup findLongestPrefix(int resourceTypeCode, String name) {
    int lowIndex = 0;
    int highIndex = groups.size();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      NameGroup middle = groups.get(middleIndex);
      if (middle.resourceTypeCode != resourceTypeCode
          ? middle.resourceTypeCode < resourceTypeCode
          : middle.name.compareTo(name) <= 0) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    NameGroup group = lowIndex == 0 ? null : groups.get(lowIndex - 1);
    while (group != null && !group.isPrefixOf(resourceTypeCode, name)) {
      group = group.parent;
    }
    return group;
  }
}
