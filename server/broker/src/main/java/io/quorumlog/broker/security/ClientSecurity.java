package io.quorumlog.broker.security;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ApiBinding;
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
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;

/** Creates the sessions of a broker's clients, and keeps them in step with the metadata image. */
public final class ClientSecurity implements ClientSession.Factory, Authorizer {
  private record ListenerRules(List<String> mechanisms, SslPrincipalMapper principalMapper) {}

  final QuotaAccounts quotas;
  private final NodeRuntime runtime;
  private final SaslAuthenticator.Shared sasl;
  private final boolean enforcesAcls;
  private final Set<String> superUsers;
  private final Map<String, ListenerRules> rulesByListenerName = new HashMap<>();
  private final Set<SecuredSession> saslSessions = new LinkedHashSet<>();
  private final LogThrottle denialThrottle = new LogThrottle();
  private SecurityImage image;

  /** Must be created before any metadata listener that answers clients. */
  public ClientSecurity(
      NodeRuntime runtime, EventLoop loop, Settings settings, MetadataView metadata) {
    this.runtime = runtime;
    image = metadata.getImage().getSecurity();
    quotas = new QuotaAccounts(runtime, loop);
    enforcesAcls = SecuritySettings.enforcesAcls(settings);
    superUsers = Set.copyOf(settings.get(SecuritySettings.SUPER_USERS));
    sasl =
        new SaslAuthenticator.Shared(
            runtime,
            loop,
            new CredentialVerifier(loop, metadata),
            settings.get(SecuritySettings.AUTHENTICATION_TIMEOUT).toNanos(),
            settings.get(SecuritySettings.FAILURE_DELAY).toNanos());
    for (ClientListener listener : ClientListener.listAll(settings)) {
      rulesByListenerName.put(
          listener.name(),
          new ListenerRules(
              SecuritySettings.listMechanisms(settings, listener),
              settings
                  .applyListenerOverrides(listener.name())
                  .get(SecuritySettings.PRINCIPAL_RULES)));
    }
    metadata.addListener(
        ListenerStage.CLIENT_SECURITY, delta -> applyImage(delta.image().getSecurity()));
  }

  /** Returns {@code bindings} behind their authorization, together with the SASL APIs. */
  public List<ApiBinding<?>> secureBindings(List<ApiBinding<?>> bindings) {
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
    return ApiAuthorization.guardBindings(
        all, enforcesAcls, runtime, new ResponseWorker(sasl.loop(), "denials"));
  }

  @Override
  public ClientSession openSession(
      ClientListener listener, Connection transport, Consumer<String> closer) {
    ListenerRules rules = Objects.requireNonNull(rulesByListenerName.get(listener.name()));
    SaslAuthenticator authenticator =
        listener.protocol().usesSasl()
            ? new SaslAuthenticator(sasl, rules.mechanisms, closer)
            : null;
    SecuredSession session =
        new SecuredSession(this, listener.name(), transport, rules.principalMapper, authenticator);
    if (authenticator != null) {
      saslSessions.add(session);
    }
    return session;
  }

  @Override
  public Access getAccess(String principal, String host) {
    return !enforcesAcls || superUsers.contains(principal)
        ? Access.UNRESTRICTED
        : new LoggingAccess(
            new AclAccess(image.getAcls(principal), image.getAcls(Acl.WILDCARD_PRINCIPAL), host),
            principal,
            () -> denialThrottle.tryAcquire(sasl.loop().getNanos()));
  }

  SecurityImage getImage() {
    return image;
  }

  void removeSession(SecuredSession session) {
    saslSessions.remove(session);
  }

  private void applyImage(SecurityImage newImage) {
    if (!newImage.equals(image)) {
      image = newImage;
      for (SecuredSession session : List.copyOf(saslSessions)) {
        Objects.requireNonNull(session.authenticator).closeIfRevoked(newImage);
      }
    }
  }

  private static @Nullable SaslAuthenticator getAuthenticator(RequestContext context) {
    return context.getSession() instanceof SecuredSession session ? session.authenticator : null;
  }
}
