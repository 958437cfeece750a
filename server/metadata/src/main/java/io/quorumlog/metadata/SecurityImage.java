package io.quorumlog.metadata;

import io.quorumlog.metadata.SecurityChange.AddAcl;
import io.quorumlog.metadata.SecurityChange.RemoveAcl;
import io.quorumlog.metadata.SecurityChange.RemoveCredential;
import io.quorumlog.metadata.SecurityChange.RemoveQuota;
import io.quorumlog.metadata.SecurityChange.SetCredential;
import io.quorumlog.metadata.SecurityChange.SetQuota;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's SCRAM credentials, ACLs and client quotas. Immutable, and the same object in
 * successive cluster images until one of them changes.
 */
public final class SecurityImage {
  public static final SecurityImage EMPTY =
      new SecurityImage(
          new HashTrie<>(
              credential -> getCredentialKey(credential.userName(), credential.mechanism())),
          new HashTrie<>(PrincipalAcls::getPrincipal),
          new HashTrie<>(ClientQuota::key),
          0,
          0,
          false);

  private final HashTrie<String, ScramCredential> credentials;
  private final HashTrie<String, PrincipalAcls> acls;
  private final HashTrie<ClientQuota.Key, ClientQuota> quotas;
  private final int aclCount;
  private final long footprintBytes;
  private final boolean hasHadCredentials;

  private SecurityImage(
      HashTrie<String, ScramCredential> credentials,
      HashTrie<String, PrincipalAcls> acls,
      HashTrie<ClientQuota.Key, ClientQuota> quotas,
      int aclCount,
      long footprintBytes,
      boolean hasHadCredentials) {
    this.credentials = credentials;
    this.acls = acls;
    this.quotas = quotas;
    this.aclCount = aclCount;
    this.footprintBytes = footprintBytes;
    this.hasHadCredentials = hasHadCredentials;
  }

  public @Nullable ScramCredential getCredential(String userName, ScramMechanism mechanism) {
    return credentials.get(getCredentialKey(userName, mechanism));
  }

  public Collection<ScramCredential> getCredentials() {
    return Collections.unmodifiableCollection(credentials);
  }

  /** Stays true when all users are deleted, so that the initial user is created only once. */
  public boolean hasHadCredentials() {
    return hasHadCredentials;
  }

  public PrincipalAcls getAcls(String principal) {
    return Objects.requireNonNullElse(acls.get(principal), PrincipalAcls.EMPTY);
  }

  public List<Acl> listAcls() {
    List<Acl> all = new ArrayList<>(aclCount);
    acls.forEach(principal -> all.addAll(principal.getAcls()));
    return all;
  }

  public @Nullable ClientQuota getQuota(ClientQuota.Key key) {
    return quotas.get(key);
  }

  public Collection<ClientQuota> getQuotas() {
    return Collections.unmodifiableCollection(quotas);
  }

  /** Returns the number of credentials, ACLs and quotas. */
  public int getEntryCount() {
    return credentials.size() + aclCount + quotas.size();
  }

  /** Returns this image's part of the {@link MetadataFootprint}. */
  long getFootprintBytes() {
    return footprintBytes;
  }

  /** Returns the total length of each entry's user name, client id and resource name. */
  public long countNameCharacters() {
    return credentials.stream().mapToLong(credential -> credential.userName().length()).sum()
        + acls.stream().mapToLong(PrincipalAcls::getNameCharacterCount).sum()
        + quotas.stream()
            .mapToLong(quota -> quota.key().userName().length() + quota.key().clientId().length())
            .sum();
  }

  /** Costs O(changes), plus the sorting of the ACLs of each principal whose ACLs change. */
  public SecurityImage applyChanges(List<SecurityChange> changes) {
    return applyChanges(changes, hasHadCredentials);
  }

  SecurityImage applyChanges(List<SecurityChange> changes, boolean hadCredentials) {
    HashTrie<String, ScramCredential> newCredentials = credentials;
    HashTrie<ClientQuota.Key, ClientQuota> newQuotas = quotas;
    Map<String, SortedSet<Acl>> editedAcls = new TreeMap<>();
    long newFootprintBytes = footprintBytes;
    for (SecurityChange change : changes) {
      switch (change) {
        case SetCredential(ScramCredential credential) -> {
          newFootprintBytes +=
              MetadataFootprint.estimateCredential(credential)
                  - MetadataFootprint.estimateCredential(
                      newCredentials.get(
                          getCredentialKey(credential.userName(), credential.mechanism())));
          newCredentials = newCredentials.withValue(credential);
        }
        case RemoveCredential(String userName, ScramMechanism mechanism) -> {
          String key = getCredentialKey(userName, mechanism);
          newFootprintBytes -= MetadataFootprint.estimateCredential(newCredentials.get(key));
          newCredentials = newCredentials.withoutKey(key);
        }
        case AddAcl(Acl acl) -> editAcls(editedAcls, acl.principal()).add(acl);
        case RemoveAcl(Acl acl) -> editAcls(editedAcls, acl.principal()).remove(acl);
        case SetQuota(ClientQuota quota) -> {
          newFootprintBytes +=
              MetadataFootprint.estimateQuota(quota)
                  - MetadataFootprint.estimateQuota(newQuotas.get(quota.key()));
          newQuotas = newQuotas.withValue(quota);
        }
        case RemoveQuota(ClientQuota.Key key) -> {
          newFootprintBytes -= MetadataFootprint.estimateQuota(newQuotas.get(key));
          newQuotas = newQuotas.withoutKey(key);
        }
      }
    }
    HashTrie<String, PrincipalAcls> newAcls = acls;
    int newAclCount = aclCount;
    for (Map.Entry<String, SortedSet<Acl>> entry : editedAcls.entrySet()) {
      var edited = new PrincipalAcls(entry.getKey(), entry.getValue());
      newFootprintBytes += edited.getFootprintBytes() - getAcls(entry.getKey()).getFootprintBytes();
      newAclCount += entry.getValue().size() - getAcls(entry.getKey()).getAcls().size();
      newAcls =
          entry.getValue().isEmpty()
              ? newAcls.withoutKey(entry.getKey())
              : newAcls.withValue(edited);
    }
    return new SecurityImage(
        newCredentials,
        newAcls,
        newQuotas,
        newAclCount,
        newFootprintBytes,
        hadCredentials || !newCredentials.isEmpty());
  }

  /** Returns the changes that add every credential, ACL and quota to an empty image. */
  public List<SecurityChange> listChanges() {
    List<SecurityChange> changes = new ArrayList<>();
    credentials.forEach(credential -> changes.add(new SetCredential(credential)));
    listAcls().forEach(acl -> changes.add(new AddAcl(acl)));
    quotas.forEach(quota -> changes.add(new SetQuota(quota)));
    return changes;
  }

  private SortedSet<Acl> editAcls(Map<String, SortedSet<Acl>> editedAcls, String principal) {
    return editedAcls.computeIfAbsent(principal, _ -> new TreeSet<>(getAcls(principal).getAcls()));
  }

  private static String getCredentialKey(String userName, ScramMechanism mechanism) {
    return mechanism.ordinal() + userName;
  }
}
