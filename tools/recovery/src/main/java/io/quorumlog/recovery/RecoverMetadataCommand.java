package io.quorumlog.recovery;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.runtime.system.DataDirectoryLock;
import io.quorumlog.runtime.system.LockedDirectory;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The three steps of a {@link MetadataRecovery}, which exchange files between machines. */
@Command(
    name = "recover-metadata",
    description =
        "Rebuilds the metadata that the controllers have lost, from the stopped nodes' data directories. See docs/emergencies.md.")
public final class RecoverMetadataCommand {
  private static final Pattern INVENTORY_NAME = Pattern.compile("node-(\\d{1,10})\\.inventory");
  private static final Pattern ID_RANGE = Pattern.compile("(\\d{1,10})(?:-(\\d{1,10}))?");
  private static final String IMAGE_NAME = "metadata.image";
  private static final int MAX_RANGE_SIZE = 100_000;
  private static final WireCodec<NodeInventory> INVENTORY_CODEC =
      WireCodec.forType(NodeInventory.class);
  private static final WireCodec<RecoveredImage> IMAGE_CODEC =
      WireCodec.forType(RecoveredImage.class);

  @Command(
      name = "inventory",
      description =
          "Step 1, for each stopped node: writes its metadata and the list of its logs to WORK_DIR/node-ID.inventory.")
  void writeInventory(
      @Parameters(
              paramLabel = "DATA_DIR",
              description = "The node's log.dirs, which is not changed.")
          Path dataDirectory,
      @Parameters(paramLabel = "WORK_DIR", description = "The output directory.")
          Path workDirectory)
      throws IOException {
    if (DataDirectoryLock.isLocked(dataDirectory)) {
      throw new StartupException(
          "data directory %s is locked: stop its node first".formatted(dataDirectory));
    }
    if (Files.exists(workDirectory.resolve(IMAGE_NAME))) {
      throw new StartupException(
          "WORK_DIR=%s has the %s of an earlier recovery, whose inventories must not be reused: delete that directory on every machine, or name an empty one"
              .formatted(workDirectory, IMAGE_NAME));
    }
    NodeInventory inventory =
        NodeInventory.readDirectory(
            new ReadOnlyDisk(dataDirectory), RecoverMetadataCommand::printWarning);
    Path path =
        resolveInventory(Files.createDirectories(workDirectory), inventory.identity().nodeId());
    writeFile(path, INVENTORY_CODEC, inventory);
    System.out.printf(
        "Wrote %s with %d logs and the metadata up to offset %d%n",
        path, inventory.logs().size(), inventory.metadata().getEndOffset());
  }

  @Command(
      name = "build",
      description =
          "Step 2, once: combines the inventories in WORK_DIR into WORK_DIR/metadata.image.")
  void buildImage(
      @Option(
              names = "--brokers",
              required = true,
              split = ",",
              paramLabel = "IDS",
              description = "Every broker of the cluster, such as 1-400,500.")
          List<String> brokerRanges,
      @Option(
              names = "--without",
              split = ",",
              paramLabel = "IDS",
              description =
                  "Stopped brokers that have no inventory. Metadata changes that only they hold are lost.")
          @Nullable List<String> waivedRanges,
      @Parameters(paramLabel = "WORK_DIR", description = "The directory with all inventories.")
          Path workDirectory)
      throws IOException {
    if (!Files.isDirectory(workDirectory)) {
      throw new StartupException("WORK_DIR=%s is not a directory".formatted(workDirectory));
    }
    Set<Integer> inventoryIds =
        new ReadOnlyDisk(workDirectory)
            .listFiles().stream()
                .map(INVENTORY_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> Integer.valueOf(name.group(1)))
                .collect(Collectors.toSet());
    RecoveredImage image =
        MetadataRecovery.buildImage(
            new MetadataRecovery.Request(
                inventoryIds,
                parseIds(brokerRanges),
                waivedRanges == null ? Set.of() : parseIds(waivedRanges)),
            nodeId -> readFile(resolveInventory(workDirectory, nodeId), INVENTORY_CODEC),
            RecoverMetadataCommand::printWarning);
    Path path = workDirectory.resolve(IMAGE_NAME);
    writeFile(path, IMAGE_CODEC, image);
    System.out.printf(
        "Wrote %s from %d inventories. Install it on controllers %s%n",
        path, inventoryIds.size(), Objects.requireNonNull(image.snapshot().voters()).getIds());
  }

  @Command(
      name = "install",
      description =
          "Step 3, for each stopped controller, and each broker that had no inventory or was restored: replaces its metadata log, and keeps a copy of the old one.")
  void installImage(
      @Parameters(paramLabel = "IMAGE", description = "The file metadata.image.") Path imagePath,
      @Parameters(paramLabel = "DATA_DIR", description = "The node's log.dirs, which may be empty.")
          Path dataDirectory)
      throws IOException {
    RecoveredImage image = readFile(imagePath, IMAGE_CODEC);
    if (!Files.isDirectory(dataDirectory)) {
      throw new StartupException("DATA_DIR=%s is not a directory".formatted(dataDirectory));
    }
    try (LockedDirectory directory = LockedDirectory.lockDirectory(dataDirectory)) {
      image.installImage(directory.disk());
    }
    System.out.printf(
        "Installed the metadata up to offset %d in %s%n",
        image.snapshot().getEndOffset(), dataDirectory);
  }

  private static Set<Integer> parseIds(List<String> ranges) {
    Set<Integer> ids = new TreeSet<>();
    for (String range : ranges) {
      Matcher matcher = ID_RANGE.matcher(range);
      long firstId = matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
      long lastId =
          firstId < 0 || matcher.group(2) == null ? firstId : Long.parseLong(matcher.group(2));
      if (firstId < 0
          || lastId < firstId
          || lastId > Integer.MAX_VALUE
          || lastId - firstId >= MAX_RANGE_SIZE) {
        throw new StartupException(
            "'%s' is neither a broker id nor an ascending range of at most %d ids, such as 1-400"
                .formatted(range, MAX_RANGE_SIZE));
      }
      IntStream.rangeClosed((int) firstId, (int) lastId).forEach(ids::add);
    }
    return ids;
  }

  private static Path resolveInventory(Path workDirectory, int nodeId) {
    return workDirectory.resolve("node-" + nodeId + ".inventory");
  }

  private static <T> T readFile(Path path, WireCodec<T> codec) throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new StartupException("%s is not a file".formatted(path));
    }
    try {
      return Objects.requireNonNull(
          describeFile(path, codec)
              .read(new ReadOnlyDisk(Objects.requireNonNull(path.toAbsolutePath().getParent()))));
    } catch (MalformedMessageException e) {
      throw new StartupException(
          "%s is damaged or of another type: %s".formatted(path, e.getMessage()), e);
    }
  }

  /** The file is private, because the metadata holds the keys of SCRAM credentials. */
  private static <T> void writeFile(Path path, WireCodec<T> codec, T value) throws IOException {
    byte[] contents =
        ByteBufUtil.getBytes(
            describeFile(path, codec)
                .encodeContents(value, FeatureLevels.LATEST, Unpooled.buffer()));
    Files.deleteIfExists(path);
    Files.write(
        Files.createFile(
            path,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
        contents);
  }

  private static <T> VersionedFile<T> describeFile(Path path, WireCodec<T> codec) {
    return new VersionedFile<>(path.getFileName().toString(), 1, codec);
  }

  private static void printWarning(String warning) {
    System.err.println("Warning: " + warning);
  }
}
