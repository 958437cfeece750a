package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request whose keys would stall Kafka's decoder. That decoder puts some arrays, such as
 * the topics of Produce, into hash tables with linear probing, and grows a table by removing each
 * element. Equal or colliding keys make this cubic, so a few thousand of them take minutes.
 *
 * <p>The guard walks the request by its schema, and estimates the work from the keys' hash codes.
 */
final class KeyCollisionGuard {
  /** Too few fields to be slow. Smaller requests are not checked. */
  static final int MAX_UNCHECKED_FIELD_COUNT = 256;

  private static final int MAX_UNCHECKED_ELEMENT_COUNT = 8;

  /** Kafka's decoder sizes a table for at most this many elements. */
  private static final int MAX_INITIAL_ELEMENT_COUNT = 1000;

  /** Consecutive integer keys form one cluster. These limits admit 20,000 of them. */
  private static final long PROBES_PER_ELEMENT = 15_000;

  /**
   * Numbered names have distinct but adjacent hash codes. In base 36, 1,000 of them form one
   * cluster, and need half as many probes as equal keys do.
   */
  private static final long PROBES_PER_DISTINCT_HASH_CODE = 300_000;

  /** Numbered names share hash codes only among a few of them, even in base 62. */
  private static final int MAX_PRESIZED_ELEMENTS_PER_HASH_CODE = 8;

  /**
   * A field, with the fields of its structure or the element of its array as children.
   *
   * @param elementDecoder null unless the field is an array that becomes a hash table
   */
  private record Field(Type type, List<Field> children, @Nullable Constructor<?> elementDecoder) {
    boolean containsTable() {
      return elementDecoder != null || children.stream().anyMatch(Field::containsTable);
    }
  }

  private final long maxProbeCount;
  private final short version;
  private final boolean flexible;
  private final Field root;
  private final boolean containsTable;
  private final @Nullable Method rootTableAccessor;

  // The totals of the request that is being checked.
  private long probeCount;
  private long elementCount;
  private long distinctHashCodeCount;
  private boolean allowsPresizing;
  private @Nullable PresizedTable presizedTable;

  KeyCollisionGuard(ApiKeys apiKey, short version, long maxProbeCount) {
    this.maxProbeCount = maxProbeCount;
    this.version = version;
    flexible = apiKey.requestHeaderVersion(version) >= 2;
    root =
        describeField(
            apiKey.messageType.requestSchemas()[version],
            apiKey.messageType.newRequest().getClass());
    containsTable = root.containsTable();
    rootTableAccessor = findTableAccessor(apiKey.messageType.newRequest().getClass());
  }

  /** Throws a {@link WorkLimitException} if decoding {@code body} would take too long. */
  void checkBody(ByteBuf body, int maxFieldCount) {
    allowsPresizing = false;
    walkBody(body, maxFieldCount);
  }

  /**
   * Like {@link #checkBody}, but without the work of growing the returned table, through which the
   * caller must decode {@code body}.
   */
  @Nullable PresizedTable checkBodyWithPresizing(ByteBuf body, int maxFieldCount) {
    allowsPresizing = true;
    presizedTable = null;
    walkBody(body, maxFieldCount);
    return presizedTable;
  }

  private void walkBody(ByteBuf body, int maxFieldCount) {
    if (containsTable) {
      probeCount = 0;
      elementCount = 0;
      distinctHashCodeCount = 0;
      skipField(root, body, new ByteBufReader(body, maxFieldCount));
    }
  }

  /** {@code javaType} is the type of the generated accessor. */
  private static Field describeField(Type type, java.lang.reflect.Type javaType) {
    try {
      if (type.isArray()) {
        Class<?> element = findElementType(javaType);
        return new Field(
            type,
            List.of(describeField(type.arrayElementType().orElseThrow(), element)),
            javaType instanceof Class<?> table
                    && ImplicitLinkedHashCollection.class.isAssignableFrom(table)
                ? element.getConstructor(Readable.class, short.class)
                : null);
      }
      List<Field> children = new ArrayList<>();
      if (type instanceof Schema schema) {
        for (BoundField field : schema.fields()) {
          children.add(
              describeField(field.def.type, findAccessorType((Class<?>) javaType, field.def.name)));
        }
      }
      return new Field(type, children, null);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("no decoding constructor for the elements of " + javaType, e);
    }
  }

  private static Class<?> findElementType(java.lang.reflect.Type javaType) {
    var collection = javaType instanceof Class<?> table ? table.getGenericSuperclass() : javaType;
    return (Class<?>) ((ParameterizedType) collection).getActualTypeArguments()[0];
  }

  /** Returns the accessor of the table of {@code requestType}, unless it has none or several. */
  private static @Nullable Method findTableAccessor(Class<?> requestType) {
    List<Method> accessors =
        Arrays.stream(requestType.getDeclaredMethods())
            .filter(
                method ->
                    ImplicitLinkedHashCollection.class.isAssignableFrom(method.getReturnType()))
            .toList();
    return accessors.size() == 1 ? accessors.getFirst() : null;
  }

  private static java.lang.reflect.Type findAccessorType(Class<?> owner, String fieldName) {
    return Arrays.stream(owner.getDeclaredMethods())
        .filter(
            method ->
                method.getParameterCount() == 0
                    && method.getName().equalsIgnoreCase(fieldName.replace("_", "")))
        .findFirst()
        .map(Method::getGenericReturnType)
        .orElse(Void.class);
  }

  private void skipField(Field field, ByteBuf body, ByteBufReader reader) {
    Type type = field.type();
    if (type instanceof TaggedFields) {
      reader.skipTaggedFields();
    } else if (type instanceof Schema) {
      if (!type.isNullable() || reader.readByte() >= 0) {
        field.children().forEach(child -> skipField(child, body, reader));
      }
    } else if (type.isArray()) {
      skipArray(field, body, reader);
    } else if (type.toString().endsWith("STRING")) {
      body.skipBytes(Math.max(0, flexible ? reader.readUnsignedVarint() - 1 : reader.readShort()));
    } else if (type.toString().endsWith("BYTES") || type.toString().endsWith("RECORDS")) {
      body.skipBytes(readLength(reader));
    } else {
      reader.countField();
      body.skipBytes(type.sizeOf(0));
    }
  }

  private void skipArray(Field field, ByteBuf body, ByteBufReader reader) {
    int lengthIndex = body.readerIndex();
    int length = readLength(reader);
    int elementsIndex = body.readerIndex();
    Constructor<?> decoder = length > MAX_UNCHECKED_ELEMENT_COUNT ? field.elementDecoder() : null;
    List<Integer> hashCodes = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      int startIndex = body.readerIndex();
      // This checks the element's own tables before it is decoded.
      skipField(field.children().getFirst(), body, reader);
      if (decoder != null) {
        hashCodes.add(
            computeHashCode(decoder, body.slice(startIndex, body.readerIndex() - startIndex)));
      }
    }
    if (decoder == null) {
      return;
    }
    int distinctCount = new HashSet<>(hashCodes).size();
    elementCount += length;
    distinctHashCodeCount += distinctCount;
    if (allowsPresizing
        && rootTableAccessor != null
        && findElementType(rootTableAccessor.getReturnType()) == decoder.getDeclaringClass()
        && length <= MAX_PRESIZED_ELEMENTS_PER_HASH_CODE * distinctCount) {
      insertKeys(hashCodes, PresizedTable.computeSlotCount(length));
      presizedTable =
          new PresizedTable(
              rootTableAccessor, decoder, flexible, lengthIndex, elementsIndex, length);
    } else {
      countTableProbes(hashCodes);
    }
  }

  private int readLength(ByteBufReader reader) {
    return Math.max(0, flexible ? reader.readUnsignedVarint() - 1 : reader.readInt());
  }

  private int computeHashCode(Constructor<?> decoder, ByteBuf element) {
    try {
      return decoder.newInstance(new ByteBufReader(element), version).hashCode();
    } catch (ReflectiveOperationException e) {
      throw new MalformedMessageException("invalid array element: " + e.getCause(), e);
    }
  }

  /**
   * Follows the growth of {@link ImplicitLinkedHashCollection}, whose table is at most half full.
   */
  private void countTableProbes(List<Integer> hashCodes) {
    int slotCount = 2 * Math.min(hashCodes.size(), MAX_INITIAL_ELEMENT_COUNT) + 1;
    for (; slotCount / 2 <= hashCodes.size(); slotCount = 2 * slotCount + 1) {
      countRemovalProbes(insertKeys(hashCodes.subList(0, slotCount / 2), slotCount));
    }
    insertKeys(hashCodes, slotCount);
  }

  /** Returns for each slot the number of probes that find its element, or 0 if it is empty. */
  private int[] insertKeys(List<Integer> hashCodes, int slotCount) {
    int[] probesBySlot = new int[slotCount];
    for (int hashCode : hashCodes) {
      int slot = (hashCode & Integer.MAX_VALUE) % slotCount;
      int probes = 1;
      for (; probesBySlot[slot] != 0; probes++) {
        slot = slot + 1 == slotCount ? 0 : slot + 1;
      }
      probesBySlot[slot] = probes;
      addProbes(probes);
    }
    return probesBySlot;
  }

  /** Each removal looks up every later element of its cluster again. */
  private void countRemovalProbes(int[] probesBySlot) {
    long clusterLength = 0;
    for (int index = 0; index < probesBySlot.length || clusterLength > 0; index++) {
      int probes = probesBySlot[index % probesBySlot.length];
      addProbes(clusterLength * probes);
      clusterLength = probes == 0 ? 0 : clusterLength + 1;
    }
  }

  private void addProbes(long count) {
    probeCount += count;
    if (probeCount
        > Math.min(
            maxProbeCount,
            PROBES_PER_ELEMENT * elementCount
                + PROBES_PER_DISTINCT_HASH_CODE * distinctHashCodeCount)) {
      throw new WorkLimitException(
          "too many of the request's %d keys are equal or have colliding hash codes"
              .formatted(elementCount));
    }
  }
}
