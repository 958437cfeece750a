package io.quorumlog.verify.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The events of one run, in the order in which they were recorded. Thread-safe. */
public final class History {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().registerSubtypes(Event.class.getPermittedSubclasses()).build();

  private final long originNanos = System.nanoTime();
  private final List<Event> events = new ArrayList<>();

  public long getMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
  }

  public synchronized void addEvent(Event event) {
    events.add(event);
  }

  public synchronized <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Writes one JSON object per line, compressed with gzip. */
  public synchronized void writeTo(Path file) throws IOException {
    try (SequenceWriter writer =
        MAPPER
            .writerFor(Event.class)
            .withRootValueSeparator("\n")
            .writeValues(new GZIPOutputStream(Files.newOutputStream(file)))) {
      writer.writeAll(events);
    }
  }

  public static History readFrom(Path file) throws IOException {
    History history = new History();
    try (MappingIterator<Event> lines =
        MAPPER.readerFor(Event.class).readValues(new GZIPInputStream(Files.newInputStream(file)))) {
      lines.readAll().forEach(history::addEvent);
    }
    return history;
  }
}
