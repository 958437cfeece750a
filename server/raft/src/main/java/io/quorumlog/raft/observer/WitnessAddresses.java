package io.quorumlog.raft.observer;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The addresses under which a data directory has been a witness. A restored copy has the ids of its
 * original but not its later votes, and only its address tells the two apart.
 *
 * @param ownEndpoints by the configured address of a controller, the broker's own address when it
 *     last registered with that configuration
 */
record WitnessAddresses(Map<Endpoint, Endpoint> ownEndpoints) {
  static final VersionedFile<WitnessAddresses> FILE =
      new VersionedFile<>("witness-addresses", 1, WireCodec.forType(WitnessAddresses.class));

  private static final WitnessAddresses EMPTY = new WitnessAddresses(Map.of());

  /** Returns no addresses if the file is missing or damaged. Blocks. */
  static WitnessAddresses readFrom(Disk disk) {
    try {
      WitnessAddresses stored = FILE.read(disk);
      return stored == null ? EMPTY : stored;
    } catch (MalformedMessageException e) {
      return EMPTY;
    } catch (IOException e) {
      throw new StartupException(
          "cannot read %s/%s: %s".formatted(disk.getPath(), FILE.name(), e.getMessage()), e);
    }
  }

  /** Returns whether one of these controllers knows the directory under another address. */
  boolean hasOtherEndpoint(Collection<Endpoint> controllerEndpoints, Endpoint ownEndpoint) {
    return controllerEndpoints.stream()
        .anyMatch(
            controller -> !ownEndpoints.getOrDefault(controller, ownEndpoint).equals(ownEndpoint));
  }

  WitnessAddresses withEndpoint(Collection<Endpoint> controllerEndpoints, Endpoint ownEndpoint) {
    Map<Endpoint, Endpoint> updated = new LinkedHashMap<>(ownEndpoints);
    controllerEndpoints.forEach(controller -> updated.put(controller, ownEndpoint));
    return new WitnessAddresses(updated);
  }
}
