package io.quorumlog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Compares the indexed lookup with a scan that uses Kafka's own pattern matching. */
class AclAccessTest {
  private static final List<String> NAMES =
      List.of("*", "a", "aa", "aab", "ab", "abb", "b", "ba", "*a");
  private static final List<ResourceType> TYPES = List.of(ResourceType.TOPIC, ResourceType.GROUP);
  private static final List<AclOperation> OPERATIONS =
      List.of(
          AclOperation.ALL,
          AclOperation.READ,
          AclOperation.CREATE,
          AclOperation.DESCRIBE,
          AclOperation.ALTER_CONFIGS,
          AclOperation.DESCRIBE_CONFIGS);
  private static final Map<AclOperation, AclOperation> IMPLYING_OPERATIONS =
      Map.of(
          AclOperation.DESCRIBE,
          AclOperation.READ,
          AclOperation.DESCRIBE_CONFIGS,
          AclOperation.ALTER_CONFIGS);

  private final Random random = new Random(1);

  @Test
  void decidesLikeAScanOfAllAcls() {
    for (int trial = 0; trial < 1000; trial++) {
      List<Acl> acls = Stream.generate(this::generateAcl).limit(trial % 60).toList();
      SecurityImage image =
          SecurityImage.EMPTY.applyChanges(
              acls.stream().<SecurityChange>map(SecurityChange.AddAcl::new).toList());
      var access = new AclAccess(image.getAcls("User:own"), image.getAcls("User:*"), "own");
      for (String name : NAMES) {
        for (AclOperation operation : OPERATIONS.subList(1, OPERATIONS.size())) {
          ResourceType type = chooseElement(TYPES);
          assertThat(access.isAllowed(operation, type, name))
              .as("%s on %s %s under %s", operation, type, name, acls)
              .isEqualTo(isAllowedByScan(acls, operation, type, name));
        }
      }
    }
  }

  private static boolean isAllowedByScan(
      List<Acl> acls, AclOperation operation, ResourceType type, String name) {
    var filter = new ResourcePatternFilter(type, name, PatternType.MATCH);
    boolean allowed = false;
    for (Acl acl : acls) {
      if (!acl.principal().equals("User:other")
          && !acl.host().equals("other")
          && filter.matches(
              new ResourcePattern(
                  ResourceType.fromCode((byte) acl.resourceTypeCode()),
                  acl.resourceName(),
                  acl.isPrefixed() ? PatternType.PREFIXED : PatternType.LITERAL))) {
        AclOperation listed = AclOperation.fromCode((byte) acl.operationCode());
        boolean matches = listed == operation || listed == AclOperation.ALL;
        if (matches && !acl.isAllow()) {
          return false;
        }
        allowed |= acl.isAllow() && (matches || listed == IMPLYING_OPERATIONS.get(operation));
      }
    }
    return allowed;
  }

  private Acl generateAcl() {
    return new Acl(
        chooseElement(List.of("User:own", "User:other", "User:*")),
        chooseElement(List.of("own", "other", "*")),
        chooseElement(TYPES).code(),
        chooseElement(NAMES),
        random.nextBoolean(),
        chooseElement(OPERATIONS).code(),
        random.nextInt(4) > 0);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
