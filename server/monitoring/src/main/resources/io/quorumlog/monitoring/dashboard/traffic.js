// The sections on load, the balancer, topics and consumer lag.
import {
  formatByteRate, formatBytes, formatCount, formatDuration, formatIds, formatQuantity, formatTime, nameColumn, numberColumn, proseColumn,
  renderTable, textColumn,
} from "./elements.js";
import { createLookupLink, createPartitionName, hasQuorum, NO_LEADER } from "./health.js";

// The controller sends this many of the highest rows by each rate, so a longer ranking would have gaps.
const MAX_RANKED_COUNT = 20;
const RATE_COLUMNS = {
  "Records/s": numberColumn((row) => row.rates.recordsIn),
  Produced: numberColumn((row) => row.rates.bytesIn, formatByteRate),
  Fetched: numberColumn((row) => row.rates.bytesOut, formatByteRate),
};

const getPartitionName = (row) => `${row.topic}-${row.partition}`;
const linkColumn = (getQuery) => nameColumn(getQuery, (row) => createLookupLink("link", getQuery(row), getQuery(row)));

function filterRows(inputId, rows, getText) {
  const query = document.getElementById(inputId).value.trim().toLowerCase();
  return rows.filter((row) => getText(row).toLowerCase().includes(query));
}

export function renderLoad({ load, health }) {
  const hostsById = new Map(health.brokers.map((broker) => [broker.id, broker.host]));
  const common = {
    emptyText: load.brokers.length === 0 ? "Unknown: no broker has reported." : "No traffic.",
    notes: [load.brokers.length > 0 && load.unreportedBrokerIds.length > 0 &&
      `Without the traffic of brokers ${formatIds(load.unreportedBrokerIds, 4)}, which have not reported.`],
  };
  renderTable("busy-topics", {
    ...common, rows: load.topics, totalCount: load.topicCount, maxRowCount: MAX_RANKED_COUNT,
    columns: { Topic: linkColumn((row) => row.topic), ...RATE_COLUMNS },
  });
  renderTable("busy-partitions", {
    ...common, rows: load.partitions, totalCount: load.partitionCount, maxRowCount: MAX_RANKED_COUNT,
    columns: {
      Partition: nameColumn(getPartitionName, (row) =>
        createLookupLink("link", createPartitionName(row.topic, row.partition), getPartitionName(row))),
      Broker: numberColumn((row) => row.brokerId, String),
      ...RATE_COLUMNS,
    },
  });
  renderTable("busy-brokers", {
    ...common, rows: load.brokers,
    columns: {
      Broker: textColumn((row) => row.brokerId, (row) => createLookupLink("link", row.brokerId, `broker ${row.brokerId}`)),
      Host: nameColumn((row) => hostsById.get(row.brokerId) ?? "unknown"),
      "Event loop": numberColumn((row) => row.loopUtilization, (share) => `${formatCount(100 * share)}%`),
      ...RATE_COLUMNS,
    },
  });
  renderTable("busy-clients", {
    ...common, rows: load.clients, totalCount: load.clientCount, maxRowCount: MAX_RANKED_COUNT,
    columns: {
      Client: nameColumn((row) => row.clientId + (row.groupId ? ` (group ${row.groupId})` : "")),
      From: nameColumn((row) => `${row.principal.replace(/^User:(ANONYMOUS$)?/, "")}@${row.host}`.replace(/^@/, "")),
      Produced: numberColumn((row) => row.bytesIn, formatByteRate),
      Fetched: numberColumn((row) => row.bytesOut, formatByteRate),
    },
  });
}

function describeBalancer({ quorum }, status) {
  if (quorum.leaderId === NO_LEADER) return "It moves nothing without an active controller.";
  if (!status) return "Its state is unknown.";
  if (status.state === "STANDBY") return `Only the active controller, ${quorum.leaderId}, shows its moves.`;
  const moveCount = status.runningMoveCount + status.waitingMoveCount;
  return status.detail + (moveCount > 0 ? ` Moves: ${status.runningMoveCount} running, ${status.waitingMoveCount} waiting.` : "") +
    (status.recentChanges.length > 0 ? ` The latest ${status.recentChanges.length} decisions:` : "");
}

/** {@code status} is null while it is unknown. */
export function renderBalancer(view, status) {
  renderTable("balancer", {
    rows: status?.recentChanges ?? [],
    notes: [describeBalancer(view, status)],
    columns: {
      Time: textColumn((change) => formatTime(change.timeMillis)),
      Topic: linkColumn((change) => change.topic),
      Partitions: numberColumn((change) => change.partitionCount),
      Leaders: textColumn((change) => `${formatIds(change.previousLeaderIds, 3)} → ${formatIds(change.leaderIds, 3)}`),
      Copies: numberColumn((change) => change.copiedBytes, formatBytes),
      Reason: proseColumn((change) => change.explanation),
    },
  });
}

export function renderTopics(view, lag) {
  const { health } = view;
  const recordCounts = new Map(Object.entries(lag?.endOffsetSumsByTopic ?? {}));
  renderTable("topics", {
    rows: filterRows("topic-filter", health.topics, (topic) => topic.name),
    emptyText: health.topics.length === 0 ? "No topics." : "No topic matches.",
    columns: {
      Name: linkColumn((topic) => topic.name),
      Partitions: numberColumn((topic) => topic.partitionCount),
      Replicas: numberColumn((topic) => topic.replicationFactor),
      "At risk": numberColumn((topic) => (topic.unhealthyCount === 0 && !hasQuorum(view) ? null : topic.unhealthyCount)),
      "Records written": numberColumn((topic) => recordCounts.get(topic.name)),
    },
  });
}

function formatLag({ lag, minLag, maxLag }) {
  if (lag !== null) return formatCount(lag);
  if (maxLag !== null) return `unknown (${formatCount(minLag)} to ${formatCount(maxLag)})`;
  return minLag > 0 ? `unknown (at least ${formatCount(minLag)})` : "unknown";
}

const formatBlockedCount = (count) => (count > 0 ? ` + ${formatCount(count)} blocked` : "");
/** Returns the most records that {@code group} may have yet to consume. */
const getMaxBacklog = (group) => (group.maxLag ?? Infinity) + group.blockedRecordCount;

/** {@code lag} is null while it is unknown. */
export function renderGroups(lag) {
  const unavailableCount = lag?.unavailableOffsetsPartitionCount;
  const oldest = lag?.oldestTransaction;
  renderTable("groups", {
    rows: filterRows("group-filter", lag?.groups ?? [], (group) => `${group.groupId} ${group.topic}`)
      .sort((first, second) => getMaxBacklog(second) - getMaxBacklog(first)),
    emptyText: !lag ? "Unknown: the brokers have not answered yet." : lag.groups.length > 0 ? "No group matches."
      : unavailableCount > 0 || lag.omittedRowCount > 0 ? "No group is known." : "No group has subscribed or committed offsets.",
    notes: [
      unavailableCount > 0 && `Groups may be missing: ${unavailableCount} partitions of the offsets topic are unavailable.`,
      lag?.omittedRowCount > 0 && `The controller lacks memory for ${formatQuantity(lag.omittedRowCount, "more row")}.`,
      oldest && `The oldest open transaction has held ${oldest.topic}-${oldest.partitionIndex} at offset ` +
        `${formatCount(oldest.stableOffset)} for ${formatDuration(oldest.ageMillis)}. ` +
        "Lag counts only up to open transactions. The records behind them are blocked for read_committed consumers.",
    ],
    columns: {
      Group: nameColumn((group) => group.groupId),
      Topic: linkColumn((group) => group.topic),
      Lag: numberColumn(getMaxBacklog, (_, group) => formatLag(group) + formatBlockedCount(group.blockedRecordCount)),
      "Worst partition": numberColumn((group) => (group.lag === null ? null : group.maxPartitionLag)),
    },
  });
}
