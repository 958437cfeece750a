package io.quorumlog.broker.security;

import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.PrincipalAcls;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.runtime.Connection;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * One connection's session. It looks its rights and quotas up again only when they have changed.
 */
final class SecuredSession implements ClientSession {
  private static final String USER_PREFIX = "User:";

  /**
   * Bounds a new connection's wait for its request quota, if it starts with one of {@link
   * #DISCOVERY_API_IDS}. The first response adds a throttle of up to 1 s, and kafka-python needs
   * the second one within 2 s. The launcher's probe waits for 1 s.
   */
  private static final int MAX_DISCOVERY_THROTTLE_MILLIS = 200;

  private static final Set<Short> DISCOVERY_API_IDS =
      Set.of(ApiKeys.API_VERSIONS.id, ApiKeys.METADATA.id, ApiKeys.DESCRIBE_QUORUM.id);

  /** The access of a client that has not authenticated. */
  private static final Access NO_ACCESS =
      new AclAccess(PrincipalAcls.EMPTY, PrincipalAcls.EMPTY, "");

  /** Null unless the listener uses SASL. */
  final @Nullable SaslAuthenticator authenticator;

  private final ClientSecurity security;
  private final String listenerName;
  private final Connection transport;
  private final Consumer<String> closer;
  private final QuotaAccounts.ThrottleCounter throttles = new QuotaAccounts.ThrottleCounter();

  /** Set once: at the first frame or, with SASL, at the first use after the authentication. */
  private @Nullable String principal;

  private @Nullable SecurityImage accessImage;
  private boolean accessEnforcesAcls;
  private Access access = NO_ACCESS;

  private @Nullable SecurityImage quotaImage;
  private String quotaClientId = "";
  private long quotaGeneration;
  private QuotaAccounts.@Nullable Account produceAccount;
  private QuotaAccounts.@Nullable Account fetchAccount;
  private QuotaAccounts.@Nullable Account requestAccount;
  private boolean hasInheritedRequestThrottle;
  private boolean hasInheritedMutationThrottle;

  SecuredSession(
      ClientSecurity security,
      String listenerName,
      Connection transport,
      Consumer<String> closer,
      @Nullable SaslAuthenticator authenticator) {
    this.closer = closer;
    this.security = security;
    this.listenerName = listenerName;
    this.transport = transport;
    this.authenticator = authenticator;
  }

  @Override
  public String getListenerName() {
    return listenerName;
  }

  @Override
  public boolean isAuthenticated() {
    return authenticator == null || authenticator.isAuthenticated();
  }

  @Override
  public boolean isExpired() {
    return authenticator != null && authenticator.isExpired();
  }

  @Override
  public void handleFirstFrame() {
    if (authenticator != null) {
      return;
    }
    String subject = transport.getPeerSubject();
    try {
      principal =
          subject == null
              ? ANONYMOUS_PRINCIPAL
              : USER_PREFIX + security.getPrincipalMapper(listenerName).getName(subject);
    } catch (IOException _) {
      closer.accept("ssl.principal.mapping.rules has no rule for the subject " + subject);
    }
  }

  @Override
  public String getPrincipal() {
    if (principal == null) {
      principal = USER_PREFIX + Objects.requireNonNull(authenticator).getUserName();
    }
    return principal;
  }

  @Override
  public Access getAccess() {
    boolean enforcesAcls = security.enforcesAcls();
    if ((!security.getImage().equals(accessImage) || enforcesAcls != accessEnforcesAcls)
        && isAuthenticated()) {
      accessEnforcesAcls = enforcesAcls;
      access = security.getAccess(getPrincipal(), transport.getRemoteHost());
      accessImage = security.getImage();
    }
    return access;
  }

  @Override
  public boolean expectsBareToken() {
    return authenticator != null && authenticator.expectsBareToken();
  }

  @Override
  public void handleBareToken(byte[] token, RequestContext context) {
    Objects.requireNonNull(authenticator).handleToken(token, context);
  }

  @Override
  public boolean requiresAdmission() {
    return !security.getImage().getQuotas().isEmpty()
        && !throttles.isEstablished()
        && isAuthenticated();
  }

  @Override
  public int admitProduce(String clientId, int sizeBytes) {
    refreshAccounts(clientId);
    return produceAccount == null ? 0 : produceAccount.admitRequest(sizeBytes);
  }

  @Override
  public int admitFetch(String clientId) {
    refreshAccounts(clientId);
    return fetchAccount == null ? 0 : fetchAccount.admitRequestOfMeanSize();
  }

  @Override
  public int chargeProducedBytes(String clientId, int sizeBytes) {
    refreshAccounts(clientId);
    return chargeBytes(produceAccount, sizeBytes);
  }

  @Override
  public int chargeFetchedBytes(String clientId, int sizeBytes) {
    refreshAccounts(clientId);
    return chargeBytes(fetchAccount, sizeBytes);
  }

  @Override
  public int getMaxFetchBytes(String clientId) {
    refreshAccounts(clientId);
    return fetchAccount == null ? Integer.MAX_VALUE : fetchAccount.getMaxResponseBytes();
  }

  @Override
  public int admitConnection() {
    security.quotas.removeFullAccounts();
    QuotaAccounts.Account account =
        security.quotas.findAccount(
            security.getImage(), "", transport.getRemoteHost(), Kind.CONNECTION);
    return account == null ? 0 : account.admitConnection();
  }

  @Override
  public void selectRequestQuota(String clientId) {
    if (isAuthenticated()) {
      refreshAccounts(clientId);
    }
  }

  @Override
  public boolean hasRequestQuota() {
    return requestAccount != null;
  }

  @Override
  public void chargeRequestTime(long nanos) {
    if (requestAccount != null) {
      requestAccount.chargeRequestTime(nanos);
    }
  }

  @Override
  public int takeRequestThrottleMillis() {
    int throttleMillis = getRequestThrottleMillis();
    if (throttleMillis > 0) {
      security.countEvent("security.request_throttled");
    }
    return throttleMillis;
  }

  @Override
  public @Nullable MutationQuota findMutationQuota(String clientId, MutationQuota.Mode mode) {
    QuotaAccounts.Selection selection =
        QuotaAccounts.selectQuota(security.getImage(), getUserName(), clientId, Kind.MUTATION);
    return selection == null
        ? null
        : new MutationQuota(
            formatKey(selection.accountKey()), selection.quota().bytesPerSecond(), mode);
  }

  @Override
  public void recordMutationThrottle(String clientId, int throttleMillis) {
    QuotaAccounts.Account account = findMutationAccount(clientId);
    if (account != null) {
      account.setDebt(throttleMillis);
    }
  }

  @Override
  public boolean inheritsThrottle(short apiKeyId, short apiVersion) {
    return (!hasInheritedRequestThrottle || inheritsMutationThrottle(apiKeyId, apiVersion))
        && !security.getImage().getQuotas().isEmpty()
        && isAuthenticated();
  }

  @Override
  public int takeInheritedThrottleMillis(String clientId, short apiKeyId, short apiVersion) {
    int throttleMillis = 0;
    if (!hasInheritedRequestThrottle) {
      hasInheritedRequestThrottle = true;
      refreshAccounts(clientId);
      throttleMillis = takeRequestThrottleMillis();
      if (DISCOVERY_API_IDS.contains(apiKeyId)) {
        throttleMillis = Math.min(throttleMillis, MAX_DISCOVERY_THROTTLE_MILLIS);
      }
    }
    if (inheritsMutationThrottle(apiKeyId, apiVersion)) {
      hasInheritedMutationThrottle = true;
      QuotaAccounts.Account account = findMutationAccount(clientId);
      throttleMillis = Math.max(throttleMillis, account == null ? 0 : account.getDebtMillis());
    }
    return throttleMillis;
  }

  /** The controller itself refuses the other versions while their quota is in debt. */
  private boolean inheritsMutationThrottle(short apiKeyId, short apiVersion) {
    return !hasInheritedMutationThrottle && MutationQuota.isPermissive(apiKeyId, apiVersion);
  }

  /** The active controller has the balance. This account has only the debt that it has reported. */
  private QuotaAccounts.@Nullable Account findMutationAccount(String clientId) {
    return security.quotas.findAccount(security.getImage(), getUserName(), clientId, Kind.MUTATION);
  }

  @Override
  public void handleClose() {
    if (authenticator != null) {
      authenticator.handleClose();
      security.removeSession(this);
    }
  }

  /** The length of the user name keeps the two names apart. */
  private static String formatKey(ClientQuota.Key key) {
    return "%s %s %d %s%s"
        .formatted(
            key.userMatch(),
            key.clientMatch(),
            key.userName().length(),
            key.userName(),
            key.clientId());
  }

  /** Returns the longer of the throttle times of the bytes and of the request time. */
  private int chargeBytes(QuotaAccounts.@Nullable Account account, int sizeBytes) {
    return Math.max(
        account == null ? 0 : account.chargeBytes(sizeBytes, throttles),
        getRequestThrottleMillis());
  }

  private int getRequestThrottleMillis() {
    return requestAccount == null ? 0 : requestAccount.getRequestThrottleMillis();
  }

  private String getUserName() {
    return getPrincipal().substring(USER_PREFIX.length());
  }

  private void refreshAccounts(String clientId) {
    SecurityImage image = security.getImage();
    if (!image.equals(quotaImage)
        || !clientId.equals(quotaClientId)
        || quotaGeneration != security.quotas.getGeneration()) {
      String userName = getUserName();
      security.quotas.removeFullAccounts();
      produceAccount = security.quotas.findAccount(image, userName, clientId, Kind.PRODUCE);
      fetchAccount = security.quotas.findAccount(image, userName, clientId, Kind.FETCH);
      requestAccount = security.quotas.findAccount(image, userName, clientId, Kind.REQUEST_TIME);
      quotaImage = image;
      quotaClientId = clientId;
      quotaGeneration = security.quotas.getGeneration();
    }
  }
}
