package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers DescribeUserScramCredentials and AlterUserScramCredentials (KIP-554). The client salts
 * the password, and only the keys derived from that leave this broker.
 */
final class ScramCredentialHandler {
  private static final int MAX_SALT_BYTES = 256;

  /** One user's changes, which succeed or fail together. */
  private record UserChanges(
      String userName,
      List<ScramCredentialDeletion> deletions,
      List<ScramCredentialUpsertion> upsertions) {
    UserChanges(String userName) {
      this(userName, new ArrayList<>(), new ArrayList<>());
    }
  }

  private final SecurityChannel channel;

  ScramCredentialHandler(SecurityChannel channel) {
    this.channel = channel;
  }

  List<ApiBinding<?>> getApiBindings() {
    return List.of(
        ApiBinding.of(
            DescribeUserScramCredentialsRequestData.class,
            0,
            0,
            (request, context) ->
                channel.sendDescription(context, image -> describeUsers(request, image))),
        ApiBinding.of(AlterUserScramCredentialsRequestData.class, 0, 0, this::alterUsers));
  }

  private static ListResponse<?> describeUsers(
      DescribeUserScramCredentialsRequestData request, SecurityImage image) {
    Stream<String> userNames =
        request.users() == null || request.users().isEmpty()
            ? image.getCredentials().stream().map(ScramCredential::userName)
            : request.users().stream().map(DescribeUserScramCredentialsRequestData.UserName::name);
    return new ListResponse<>(
        userNames.sorted().distinct().map(userName -> describeUser(userName, image)),
        results ->
            new DescribeUserScramCredentialsResponseData()
                .setErrorMessage(null)
                .setResults(results),
        error ->
            ListResponse.of(
                new DescribeUserScramCredentialsResponseData()
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message())));
  }

  private static DescribeUserScramCredentialsResult describeUser(
      String userName, SecurityImage image) {
    var result = new DescribeUserScramCredentialsResult().setUser(userName).setErrorMessage(null);
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      ScramCredential credential = image.getCredential(userName, mechanism);
      if (credential != null) {
        result
            .credentialInfos()
            .add(
                new CredentialInfo()
                    .setMechanism((byte) (mechanism.ordinal() + 1))
                    .setIterations(credential.iterationCount()));
      }
    }
    return result.credentialInfos().isEmpty()
        ? result
            .setErrorCode(Errors.RESOURCE_NOT_FOUND.code())
            .setErrorMessage("The user has no credential.")
        : result;
  }

  private void alterUsers(AlterUserScramCredentialsRequestData request, RequestContext context) {
    channel
        .worker()
        .runSizedTask(
            context,
            request.deletions().size() + request.upsertions().size(),
            () -> groupByUser(request),
            changes -> forwardChanges(changes, context));
  }

  private static List<UserChanges> groupByUser(AlterUserScramCredentialsRequestData request) {
    Map<String, UserChanges> changesByUser = new TreeMap<>();
    for (ScramCredentialDeletion deletion : request.deletions()) {
      changesByUser.computeIfAbsent(deletion.name(), UserChanges::new).deletions.add(deletion);
    }
    for (ScramCredentialUpsertion upsertion : request.upsertions()) {
      changesByUser.computeIfAbsent(upsertion.name(), UserChanges::new).upsertions.add(upsertion);
    }
    return List.copyOf(changesByUser.values());
  }

  private void forwardChanges(List<UserChanges> changes, RequestContext context) {
    channel.forwardChanges(
        context,
        changes,
        ScramCredentialHandler::convertChanges,
        results ->
            new AlterUserScramCredentialsResponseData()
                .setResults(results.stream().map(ScramCredentialHandler::convertResult).toList()));
  }

  private static AlterUserScramCredentialsResult convertResult(ItemResult<UserChanges> result) {
    return new AlterUserScramCredentialsResult()
        .setUser(result.item().userName)
        .setErrorCode(result.getErrorCode())
        .setErrorMessage(result.getErrorMessage());
  }

  private static List<SecurityChange> convertChanges(UserChanges user, SecurityImage image) {
    String userName =
        SecurityChannel.checkName(user.userName, "user name", Errors.UNACCEPTABLE_CREDENTIAL);
    Set<ScramMechanism> changedMechanisms = EnumSet.noneOf(ScramMechanism.class);
    List<SecurityChange> changes = new ArrayList<>();
    for (ScramCredentialDeletion deletion : user.deletions) {
      ScramMechanism mechanism = claimMechanism(deletion.mechanism(), changedMechanisms);
      if (image.getCredential(userName, mechanism) == null) {
        throw Errors.RESOURCE_NOT_FOUND.exception(
            "The user has no %s credential.".formatted(mechanism.getSaslName()));
      }
      changes.add(new SecurityChange.RemoveCredential(userName, mechanism));
    }
    for (ScramCredentialUpsertion upsertion : user.upsertions) {
      ScramMechanism mechanism = claimMechanism(upsertion.mechanism(), changedMechanisms);
      if (upsertion.iterations() < ScramMechanism.MIN_ITERATION_COUNT
          || upsertion.iterations() > ScramMechanism.MAX_ITERATION_COUNT
          || upsertion.salt().length == 0
          || upsertion.salt().length > MAX_SALT_BYTES
          || upsertion.saltedPassword().length != mechanism.computeHash(new byte[0]).length) {
        throw Errors.UNACCEPTABLE_CREDENTIAL.exception(
            "Expected %d to %d iterations, a salt of 1 to %d bytes, and a salted password of the hash's size."
                .formatted(
                    ScramMechanism.MIN_ITERATION_COUNT,
                    ScramMechanism.MAX_ITERATION_COUNT,
                    MAX_SALT_BYTES));
      }
      changes.add(
          new SecurityChange.SetCredential(
              mechanism.createCredential(
                  userName, upsertion.saltedPassword(), upsertion.salt(), upsertion.iterations())));
    }
    return changes;
  }

  /** Kafka numbers the mechanisms from 1. */
  private static ScramMechanism claimMechanism(byte code, Set<ScramMechanism> changedMechanisms) {
    if (code < 1 || code > ScramMechanism.values().length) {
      throw Errors.UNSUPPORTED_SASL_MECHANISM.exception(
          "Unknown SCRAM mechanism %d.".formatted(code));
    }
    ScramMechanism mechanism = ScramMechanism.values()[code - 1];
    if (!changedMechanisms.add(mechanism)) {
      throw Errors.DUPLICATE_RESOURCE.exception(
          "The user's %s credential is changed twice.".formatted(mechanism.getSaslName()));
    }
    return mechanism;
  }
}
