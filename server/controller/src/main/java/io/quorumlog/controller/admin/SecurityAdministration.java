package io.quorumlog.controller.admin;

import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.Decision;
import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.raft.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides changes of credentials, ACLs and quotas. The forwarding broker has authorized and
 * validated them.
 */
public final class SecurityAdministration {
  private static final Logger LOG = LoggerFactory.getLogger(SecurityAdministration.class);

  /** Every node sorts a principal's ACLs in one task when one of them changes. */
  private static final int MAX_PRINCIPAL_ACL_COUNT = 10_000;

  /** Every node holds all names in its heap, and one entry may have over 1,000 characters. */
  private static final long NAME_CHARACTERS_PER_ENTRY = 128;

  public static final Setting<String> INITIAL_USER =
      Setting.ofString(
          "sasl.initial.user.name",
          "admin",
          "The first user's name. List it in the brokers' super.users.");
  public static final Setting<String> INITIAL_PASSWORD =
      Setting.ofSecret(
          "sasl.initial.user.password",
          "Creates the first SCRAM user, only in a cluster that has never had one. It can be removed afterwards.");
  public static final Setting<Integer> MAX_ENTRY_COUNT =
      Setting.ofInt(
          "security.max.entries",
          200_000,
          1,
          1_000_000,
          "The most SCRAM credentials, ACLs and client quotas together. Their names may have 128 times as many characters. One principal has at most 10,000 ACLs.");
  public static final List<Setting<?>> SETTINGS =
      List.of(INITIAL_USER, INITIAL_PASSWORD, MAX_ENTRY_COUNT);

  private final String initialUserName;
  private final String initialPassword;
  private final int maxEntryCount;

  SecurityAdministration(Settings settings) {
    initialUserName = settings.get(INITIAL_USER);
    initialPassword = settings.get(INITIAL_PASSWORD);
    maxEntryCount = settings.get(MAX_ENTRY_COUNT);
  }

  /** Returns the record that creates the first user if it is due, or none. */
  List<MetadataRecord> planInitialUser(SecurityImage image, RandomGenerator random) {
    if (initialPassword.isEmpty() || image.hasHadCredentials()) {
      return List.of();
    }
    List<SecurityChange> changes = new ArrayList<>();
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      byte[] salt = ScramMechanism.formatSalt(Uuids.createRandomUuid(random).toString());
      int iterationCount = ScramMechanism.MIN_ITERATION_COUNT;
      changes.add(
          new SecurityChange.SetCredential(
              mechanism.createCredential(
                  initialUserName,
                  mechanism.saltPassword(initialPassword, salt, iterationCount),
                  salt,
                  iterationCount)));
    }
    LOG.info("Creating the initial user {}", initialUserName);
    return List.of(new MetadataRecord.ChangeSecurity(changes));
  }

  /** The changes of a request succeed or fail together. Removals always succeed. */
  Decision<List<TopicResult>> decideChanges(
      SecurityImage image, AdminRequest.ChangeSecurity request) {
    List<SecurityChange> changes =
        request.items().stream()
            .flatMap(List::stream)
            .map(SecurityChange.CODEC::decodeFromBytes)
            .toList();
    List<MetadataRecord> records = List.of(new MetadataRecord.ChangeSecurity(changes));
    String violation = findViolation(image, changes, records);
    return new Decision<>(
        violation == null ? records : List.of(),
        Collections.nCopies(
            request.items().size(),
            violation == null
                ? TopicResult.SUCCESS
                : TopicResult.createFailure(Errors.POLICY_VIOLATION, violation)));
  }

  private @Nullable String findViolation(
      SecurityImage image, List<SecurityChange> changes, List<MetadataRecord> records) {
    if (MetadataBatches.encode(records).length > Voter.MAX_ENTRY_BYTES) {
      return "The request needs more than %d bytes of metadata: split it."
          .formatted(Voter.MAX_ENTRY_BYTES);
    }
    SecurityImage changed = image.applyChanges(changes);
    if (changed.getEntryCount() > Math.max(maxEntryCount, image.getEntryCount())) {
      return "The cluster would have %d credentials, ACLs and quotas, above security.max.entries=%d."
          .formatted(changed.getEntryCount(), maxEntryCount);
    }
    long characterCount = changed.countNameCharacters();
    if (characterCount > NAME_CHARACTERS_PER_ENTRY * maxEntryCount
        && characterCount > image.countNameCharacters()) {
      return "The names of all credentials, ACLs and quotas would have %d characters, above %d times security.max.entries=%d."
          .formatted(characterCount, NAME_CHARACTERS_PER_ENTRY, maxEntryCount);
    }
    for (SecurityChange change : changes) {
      if (change instanceof SecurityChange.AddAcl(Acl acl)
          && changed.getAcls(acl.principal()).getAcls().size() > MAX_PRINCIPAL_ACL_COUNT) {
        return "%s would have more than %d ACLs: use prefixed ones."
            .formatted(acl.principal(), MAX_PRINCIPAL_ACL_COUNT);
      }
    }
    return null;
  }
}
