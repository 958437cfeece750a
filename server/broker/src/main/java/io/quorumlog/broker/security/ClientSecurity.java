package io.quorumlog.broker.security;

import io.quorumlog.common.Timing;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.Authorizer;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the sessions of a broker's clients, and keeps them in step with the metadata image. */
public final class ClientSecurity implements ClientSession.Factory, Authorizer {
  private static final Logger LOG = LoggerFactory.getLogger(ClientSecurity.class);

  /** The settings that decide a client's principal, and whether it needs ACLs. */
  private record Policy(
      boolean enforcesAcls,
      Set<String> superUsers,
      Map<String, SslPrincipalMapper> mappersByListenerName) {}

  final QuotaAccounts quotas;
  private final NodeRuntime runtime;
  private final SaslAuthenticator.Shared sasl;
  private final List<ClientListener> listeners;
  private final boolean hasAutomaticEnforcement;
  private final Map<String, SaslAuthenticator.Mechanisms> mechanismsByListenerName =
      new HashMap<>();
  private final Set<SecuredSession> saslSessions = new LinkedHashSet<>();
  private SecurityImage image;
  private volatile Policy policy;

  /** Creates the security of a broker that cannot verify bearer tokens. */
  public ClientSecurity(
      NodeRuntime runtime, EventLoop loop, Settings settings, MetadataView metadata) {
    this(runtime, loop, settings, metadata, null);
  }

  /** Must be created before any metadata listener that answers clients. */
  public ClientSecurity(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      MetadataView metadata,
      @Nullable Function<OAuthConfig, TokenVerifier> tokenVerifierFactory) {
    this.runtime = runtime;
    image = metadata.getImage().getSecurity();
    quotas = new QuotaAccounts(runtime, loop);
    listeners = ClientListener.listAll(settings);
    hasAutomaticEnforcement =
        settings.get(SecuritySettings.AUTHORIZER) == SecuritySettings.Enforcement.AUTOMATIC;
    policy = readPolicy(settings, SecuritySettings.enforcesAcls(settings));
    sasl =
        new SaslAuthenticator.Shared(
            runtime,
            loop,
            new CredentialVerifier(loop, metadata),
            new DenialLog(runtime, loop, AuditLine::logLine),
            new AuthenticationWorker(loop, "token-verifier"),
            settings.get(SecuritySettings.MAX_SESSION_LIFETIME).toMillis(),
            settings.get(SecuritySettings.AUTHENTICATION_TIMEOUT).toNanos(),
            settings.get(SecuritySettings.FAILURE_DELAY).toNanos());
    for (ClientListener listener : listeners) {
      List<String> names = SecuritySettings.listMechanisms(settings, listener);
      TokenVerifier tokenVerifier =
          names.contains(SecuritySettings.OAUTHBEARER)
              ? Objects.requireNonNull(
                      tokenVerifierFactory, "OAUTHBEARER needs a tokenVerifierFactory")
                  .apply(OAuthConfig.parseSettings(settings, listener.name()))
              : null;
      mechanismsByListenerName.put(
          listener.name(), new SaslAuthenticator.Mechanisms(names, tokenVerifier));
      if (tokenVerifier != null) {
        scheduleKeyCheck(listener.name(), tokenVerifier);
      }
    }
    metadata.addListener(ListenerStage.CLIENT_SECURITY, this::applyDelta);
  }

  /** May be called on any thread. */
  @Override
  public boolean enforcesAcls() {
    return policy.enforcesAcls;
  }

  /**
   * Starts to enforce ACLs, on open connections too, if {@code settings} make {@code listenerName}
   * authenticate its clients. Only a restart ends the enforcement. May be called on any one thread.
   */
  public void handleTlsReload(Settings settings, String listenerName) {
    if (!enforcesAcls()
        && hasAutomaticEnforcement
        && settings.get(SecuritySettings.AUTHORIZER) != SecuritySettings.Enforcement.DISABLED
        && SecuritySettings.authenticatesClients(
            settings,
            listeners.stream().filter(listener -> listener.name().equals(listenerName)).toList())) {
      policy = readPolicy(settings, true);
      LOG.info(
          "ssl.client.auth has enabled ACLs, with the current super.users and ssl.principal.mapping.rules");
    }
  }

  /** Returns {@code bindings} behind their authorization, together with the SASL APIs. */
  public List<ApiBinding<?>> secureBindings(
      List<ApiBinding<?>> bindings, AuthorizationBarrier barrier) {
    List<ApiBinding<?>> all = new ArrayList<>(bindings);
    all.add(
        ApiBinding.of(
            SaslHandshakeRequestData.class,
            0,
            1,
            (request, context) ->
                SaslAuthenticator.handleHandshake(getAuthenticator(context), request, context)));
    all.add(
        ApiBinding.of(
            SaslAuthenticateRequestData.class,
            0,
            2,
            (request, context) ->
                SaslAuthenticator.handleAuthenticate(getAuthenticator(context), request, context)));
    var worker = new ResponseWorker(sasl.loop(), "denials");
    return ApiAuthorization.guardBindings(all, runtime, worker).stream()
        .<ApiBinding<?>>map(
            binding -> ApiAuthorization.applyBarrier(binding, this::enforcesAcls, barrier, worker))
        .toList();
  }

  @Override
  public ClientSession openSession(
      ClientListener listener, Connection transport, Consumer<String> closer) {
    SaslAuthenticator authenticator =
        listener.protocol().usesSasl()
            ? new SaslAuthenticator(
                sasl, Objects.requireNonNull(mechanismsByListenerName.get(listener.name())), closer)
            : null;
    SecuredSession session =
        new SecuredSession(this, listener.name(), transport, closer, authenticator);
    if (authenticator != null) {
      saslSessions.add(session);
    }
    return session;
  }

  @Override
  public Access getAccess(String principal, String host) {
    return !enforcesAcls() || policy.superUsers.contains(principal)
        ? Access.UNRESTRICTED
        : new LoggingAccess(
            new AclAccess(image.getAcls(principal), image.getAcls(Acl.WILDCARD_PRINCIPAL), host),
            principal,
            sasl.denials());
  }

  void countEvent(String eventName) {
    runtime.countEvent(eventName);
  }

  SecurityImage getImage() {
    return image;
  }

  SslPrincipalMapper getPrincipalMapper(String listenerName) {
    return Objects.requireNonNull(policy.mappersByListenerName.get(listenerName));
  }

  void removeSession(SecuredSession session) {
    saslSessions.remove(session);
  }

  private Policy readPolicy(Settings settings, boolean enforcesAcls) {
    Map<String, SslPrincipalMapper> mappersByListenerName = new HashMap<>();
    for (ClientListener listener : listeners) {
      mappersByListenerName.put(
          listener.name(),
          settings.applyListenerOverrides(listener.name()).get(SecuritySettings.PRINCIPAL_RULES));
    }
    return new Policy(
        enforcesAcls,
        Set.copyOf(settings.get(SecuritySettings.SUPER_USERS)),
        mappersByListenerName);
  }

  private void scheduleKeyCheck(String listenerName, TokenVerifier verifier) {
    sasl.loop().schedule(Timing.POLL_INTERVAL_NANOS, () -> checkKeys(listenerName, verifier));
  }

  /**
   * Expires the sessions whose signing key the issuer has removed. The tokens use the same worker,
   * so no session has a later key than the result.
   */
  private void checkKeys(String listenerName, TokenVerifier verifier) {
    boolean isSubmitted =
        streamBearerSessions(listenerName).findAny().isPresent()
            && sasl.tokenWorker()
                .trySubmit(
                    verifier::listKeyThumbprints,
                    thumbprints -> {
                      streamBearerSessions(listenerName)
                          .forEach(session -> session.expireIfKeyRemoved(thumbprints));
                      scheduleKeyCheck(listenerName, verifier);
                    },
                    _ -> scheduleKeyCheck(listenerName, verifier));
    if (!isSubmitted) {
      scheduleKeyCheck(listenerName, verifier);
    }
  }

  private Stream<SaslAuthenticator> streamBearerSessions(String listenerName) {
    return saslSessions.stream()
        .filter(session -> session.getListenerName().equals(listenerName))
        .map(session -> Objects.requireNonNull(session.authenticator))
        .filter(SaslAuthenticator::usesBearerToken);
  }

  private void applyDelta(MetadataDelta delta) {
    SecurityImage newImage = delta.image().getSecurity();
    if (!newImage.equals(image)) {
      image = newImage;
      for (SecuredSession session : List.copyOf(saslSessions)) {
        Objects.requireNonNull(session.authenticator).closeIfRevoked(delta);
      }
    }
  }

  private static @Nullable SaslAuthenticator getAuthenticator(RequestContext context) {
    return context.getSession() instanceof SecuredSession session ? session.authenticator : null;
  }
}
