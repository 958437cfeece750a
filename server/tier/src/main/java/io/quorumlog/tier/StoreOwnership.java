package io.quorumlog.tier;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.ClusterImage;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this broker may change the store, which a restored copy of the cluster would
 * share under the same keys. It may after a listing has shown a claim of the current controller
 * term, and no claim of another cluster. A copy and its original have different terms, so at most
 * one of them passes. See {@code spec/store-owner.pml}.
 */
final class StoreOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOwnership.class);

  private final TierEnvironment environment;
  private final StoreClient client;
  private boolean isRequested;
  private boolean isOwner;
  private int foreignClaimCount;

  /** Such a process is no copy, however many controllers have been replaced since the claim. */
  private boolean hasBeenOwner;

  StoreOwnership(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.client = client;
  }

  /** Returns whether this broker may change the store. The first call makes it claim the store. */
  boolean requestOwnership() {
    isRequested = true;
    return isOwner;
  }

  int getForeignClaimCount() {
    return foreignClaimCount;
  }

  void scheduleCheck() {
    environment
        .loop()
        .schedule(
            environment.settings().get(TierSettings.TASK_INTERVAL).toNanos(), this::startCheck);
  }

  /** Before the registration, the image may be a backup's, whose last term the original has too. */
  private void startCheck() {
    if (environment.session().getBrokerEpoch() != ControllerSession.UNREGISTERED
        && (isRequested || environment.isCollector())) {
      checkClaims(/* mayRenew= */ true);
    } else {
      isOwner = false;
      foreignClaimCount = 0;
      scheduleCheck();
    }
  }

  private void checkClaims(boolean mayRenew) {
    client.listDirectory(
        client.getClaimPrefix(),
        names -> {
          if (names == null) {
            scheduleCheck();
            return;
          }
          List<OwnerClaim> claims =
              names.stream().sorted().map(OwnerClaim::parseName).filter(Objects::nonNull).toList();
          if (countForeignClaims(claims) == 0) {
            handleOwnClaims(claims, mayRenew);
          } else {
            handleForeignClaims(claims, mayRenew);
          }
        });
  }

  private int countForeignClaims(List<OwnerClaim> claims) {
    ClusterImage image = environment.metadata().getImage();
    return (int)
        claims.stream()
            .filter(
                claim -> !claim.isInHistory(image) || !(hasBeenOwner || claim.sharesAddress(image)))
            .count();
  }

  /** A peer may have claimed a term that this broker has not applied yet. */
  private void handleForeignClaims(List<OwnerClaim> claims, boolean mayRenew) {
    isOwner = false;
    environment
        .session()
        .waitForCurrentMetadata(
            TierSweep.BARRIER_TIMEOUT_NANOS,
            isCurrent -> {
              int count = countForeignClaims(claims);
              if (count == 0) {
                handleOwnClaims(claims, mayRenew);
                return;
              }
              if (isCurrent) {
                reportForeignClaims(count);
              }
              scheduleCheck();
            });
  }

  private void reportForeignClaims(int count) {
    if (foreignClaimCount == 0) {
      LOG.error(
          "The object store is claimed by a cluster with this id, but with later metadata or other controller addresses. This broker reads objects, and neither uploads nor deletes any. If no such cluster will use the store again, as after a restore or a move, delete the objects under {}{}",
          client.getKeyPrefix(),
          client.getClaimPrefix());
    }
    foreignClaimCount = count;
  }

  private void handleOwnClaims(List<OwnerClaim> claims, boolean mayRenew) {
    foreignClaimCount = 0;
    OwnerClaim current = OwnerClaim.fromImage(environment.metadata().getImage());
    if (current == null) {
      isOwner = true;
      scheduleCheck();
      return;
    }
    boolean isClaimed = !claims.isEmpty() && claims.getLast().termId().equals(current.termId());
    isOwner |= isClaimed;
    hasBeenOwner |= isClaimed;
    // A recent claim also excludes a copy from a snapshot of the running cluster.
    boolean isDue =
        isClaimed
            ? environment.isCollector() && claims.getLast().endOffset() < current.endOffset()
            : isRequested || !claims.isEmpty();
    if (isDue && mayRenew) {
      client.putObject(
          client.getClaimPrefix() + current.formatName(),
          List.of(),
          isStored -> {
            if (isStored) {
              checkClaims(/* mayRenew= */ false);
            } else {
              scheduleCheck();
            }
          });
    } else if (claims.size() > 1 && environment.isCollector()) {
      client.deleteObjects(
          client.getClaimPrefix(),
          claims.subList(0, claims.size() - 1).stream().map(OwnerClaim::formatName).toList(),
          _ -> scheduleCheck());
    } else {
      scheduleCheck();
    }
  }
}
