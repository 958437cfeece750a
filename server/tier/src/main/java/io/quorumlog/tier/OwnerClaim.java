package io.quorumlog.tier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorumlog.metadata.ClusterImage;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty object that names a metadata image of the cluster that owns the store. Later claims are
 * listed last, so a listing cannot miss both a replaced claim and its replacement.
 *
 * @param addressHashes one for each controller's address
 */
record OwnerClaim(long endOffset, UUID termId, List<String> addressHashes) {
  private static final Pattern NAME =
      Pattern.compile(
          "(0\\d{18})_(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})_([\\p{XDigit}-]+)\\.claim");

  /** Returns null if {@code image} has no term, as below its feature level. */
  static @Nullable OwnerClaim fromImage(ClusterImage image) {
    var terms = image.getControllerTerms().terms();
    return terms.isEmpty() || image.getControllerEndpoints().isEmpty()
        ? null
        : new OwnerClaim(image.getEndOffset(), terms.getLast().termId(), hashAddresses(image));
  }

  /** Returns null if {@code name} is not that of a claim. */
  static @Nullable OwnerClaim parseName(String name) {
    Matcher fields = NAME.matcher(name);
    return fields.matches()
        ? new OwnerClaim(
            Long.parseLong(fields.group(1)),
            UUID.fromString(fields.group(2)),
            List.of(fields.group(3).split("-", -1)))
        : null;
  }

  String formatName() {
    return String.format(
        Locale.ROOT, "%019d_%s_%s.claim", endOffset, termId, String.join("-", addressHashes));
  }

  boolean isInHistory(ClusterImage image) {
    return image.getControllerTerms().containsPosition(termId, endOffset);
  }

  /** The addresses identify a copy that starts while its original has not run since the backup. */
  boolean sharesAddress(ClusterImage image) {
    return !Collections.disjoint(addressHashes, hashAddresses(image));
  }

  private static List<String> hashAddresses(ClusterImage image) {
    return image.getControllerEndpoints().stream()
        .map(endpoint -> UUID.nameUUIDFromBytes(endpoint.toString().getBytes(UTF_8)))
        .map(hash -> hash.toString().substring(0, 8))
        .toList();
  }
}
