package io.quorumlog.tier;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.ClusterImage;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this broker may change the store, which a restored copy of the cluster would
 * share under the same keys. It may while a recent listing has shown a claim of the current
 * controller term, and no claim of another cluster. A copy and its original have different terms,
 * so at most one of them passes. Only a broker with a {@link DiskToken} carries the claim over to a
 * new term, so that one is the original. See {@code spec/store-owner.pml}.
 */
final class StoreOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOwnership.class);

  /**
   * @param claims the oldest first
   * @param mayRenew false for the listing that follows a renewal
   */
  private record Listing(List<OwnerClaim> claims, long startNanos, boolean mayRenew) {}

  private final TierEnvironment environment;
  private final StoreClient client;
  private final StoreLocation location;
  private final DiskToken diskToken;
  private boolean isRequested;
  private int foreignClaimCount;
  private boolean awaitsTakeover;
  private long takeoverNanos;

  /** The last listing that has shown this cluster as the owner, unless a later one has not. */
  private @Nullable Listing proof;

  /** Such a process is no copy, however many controllers have been replaced since the claim. */
  private boolean hasBeenOwner;

  StoreOwnership(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.client = client;
    this.location = new StoreLocation(environment, client);
    this.diskToken = new DiskToken(environment, client);
  }

  /** Returns whether this broker may upload and evict. The first call makes it claim the store. */
  boolean requestOwnership() {
    isRequested = true;
    return proof != null && environment.isRecent(proof.startNanos) && location.isAccepted();
  }

  /** Like {@link #requestOwnership}. Below the level of claims, a copy cannot be recognized. */
  boolean mayDelete() {
    return requestOwnership() && proof != null && !proof.claims.isEmpty();
  }

  /** Returns when this cluster has taken the store over from another one, or 0. */
  long getTakeoverNanos() {
    return takeoverNanos;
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
    boolean isRegistered = environment.session().getBrokerEpoch() != ControllerSession.UNREGISTERED;
    if (isRegistered) {
      location.reportLocation();
    }
    if (isRegistered && (isRequested || environment.isCollector())) {
      checkClaims(/* mayRenew= */ true);
    } else {
      proof = null;
      foreignClaimCount = 0;
      scheduleCheck();
    }
  }

  private void checkClaims(boolean mayRenew) {
    long startNanos = environment.loop().getNanos();
    client.listDirectory(
        client.getClaimPrefix(),
        names -> {
          if (names == null) {
            scheduleCheck();
            return;
          }
          List<OwnerClaim> claims =
              names.stream().sorted().map(OwnerClaim::parseName).filter(Objects::nonNull).toList();
          var listing = new Listing(claims, startNanos, mayRenew);
          if (countForeignClaims(claims) == 0) {
            handleOwnClaims(listing);
          } else {
            handleForeignClaims(listing);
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
  private void handleForeignClaims(Listing listing) {
    proof = null;
    environment
        .session()
        .waitForCurrentMetadata(
            TierSweep.BARRIER_TIMEOUT_NANOS,
            isCurrent -> {
              int count = countForeignClaims(listing.claims);
              if (count == 0) {
                handleOwnClaims(listing);
                return;
              }
              if (isCurrent) {
                reportForeignClaims(count, "later metadata or other controller addresses");
              }
              scheduleCheck();
            });
  }

  private void reportForeignClaims(int count, String difference) {
    if (foreignClaimCount == 0) {
      LOG.error(
          "The object store is claimed by a cluster with this id, but with {}. This broker reads objects, and neither uploads nor deletes any. If no other cluster will use the store again, as after a restore or a move, delete the objects under {}{}",
          difference,
          client.getKeyPrefix(),
          client.getClaimPrefix());
    }
    foreignClaimCount = count;
    awaitsTakeover = true;
  }

  private void handleOwnClaims(Listing listing) {
    List<OwnerClaim> claims = listing.claims;
    OwnerClaim current = OwnerClaim.fromImage(environment.metadata().getImage());
    if (current == null) {
      acceptProof(listing);
      scheduleCheck();
    } else if (claims.isEmpty()) {
      proof = null;
      foreignClaimCount = 0;
      if (isRequested) {
        prepareClaim(listing, current);
      } else {
        scheduleCheck();
      }
    } else if (hasBeenOwner || isClaimed(claims, current)) {
      prepareClaim(listing, current);
    } else {
      diskToken.checkForeignDisk(
          isForeign -> {
            if (isForeign == null) {
              scheduleCheck();
            } else if (isForeign) {
              reportForeignClaims(
                  claims.size(), "other data directories, unless another broker still has its own");
              scheduleCheck();
            } else {
              prepareClaim(listing, current);
            }
          });
    }
  }

  private static boolean isClaimed(List<OwnerClaim> claims, OwnerClaim current) {
    return !claims.isEmpty() && claims.getLast().termId().equals(current.termId());
  }

  private void prepareClaim(Listing listing, OwnerClaim current) {
    foreignClaimCount = 0;
    location.checkLocation(
        continueOnSuccess(
            () -> diskToken.storeToken(continueOnSuccess(() -> updateClaims(listing, current)))));
  }

  private void updateClaims(Listing listing, OwnerClaim current) {
    List<OwnerClaim> claims = listing.claims;
    boolean isClaimed = isClaimed(claims, current);
    if (isClaimed) {
      acceptProof(listing);
      hasBeenOwner = true;
    }
    // A recent claim also excludes a copy from a snapshot of the running cluster.
    boolean isDue =
        !isClaimed
            || (environment.isCollector() && claims.getLast().endOffset() < current.endOffset());
    if (isDue && listing.mayRenew) {
      client.putObject(
          client.getClaimPrefix() + current.formatName(),
          List.of(),
          continueOnSuccess(() -> checkClaims(/* mayRenew= */ false)));
    } else if (claims.size() > 1 && environment.isCollector()) {
      client.deleteObjects(
          client.getClaimPrefix(),
          claims.subList(0, claims.size() - 1).stream().map(OwnerClaim::formatName).toList(),
          _ -> scheduleCheck());
    } else {
      scheduleCheck();
    }
  }

  private void acceptProof(Listing listing) {
    proof = listing;
    foreignClaimCount = 0;
    if (awaitsTakeover) {
      awaitsTakeover = false;
      takeoverNanos = environment.loop().getNanos();
    }
  }

  /**
   * Returns a callback that runs {@code nextStep} after a success, and otherwise ends the check.
   */
  private Consumer<Boolean> continueOnSuccess(Runnable nextStep) {
    return isSuccess -> {
      if (isSuccess) {
        nextStep.run();
      } else {
        scheduleCheck();
      }
    };
  }
}
