// The sections that say whether the cluster is healthy, what is down and what is at risk.
import {
  compareValues, createBadge, createElement, createNote, formatByteRate, formatBytes, formatCondition, formatCount, formatDuration,
  formatIds, formatQuantity, formatTime, nameColumn, numberColumn, proseColumn, renderSection, renderTable, setAttributes, sumValues, textColumn,
} from "./elements.js";

export const NO_LEADER = -1;
// The phases during which some partitions cannot be written, or no metadata can change.
const STALL_PHASES = new Set(["detection", "detection and commit", "commit", "handover", "election"]);
const isMeasuredStall = (phase) => STALL_PHASES.has(phase.name) && phase.millis !== null;
/** If the first phase of {@code failover} was not measured, its time is only an upper bound. A handover starts at a known commit. */
const isStartUnknown = ({ phases: [first] }) => first?.millis === null && first.name !== "handover";
const formatStart = (failover) => (isStartUnknown(failover) ? "before " : "") + formatTime(failover.startMillis);
// Each condition of a partition, the worst first, with its severity and its effect.
const CONDITIONS = {
  leaderless: ["error", "without a leader: no reads or writes"],
  leader_unreachable: ["error", "led by a broker that sends no heartbeats"],
  below_min_isr: ["error", "below min.insync.replicas: no writes"],
  follower_unreachable: ["error", "waiting for an in-sync replica that sends no heartbeats: no writes"],
  leader_disk_full: ["error", "led by a broker that lacks disk space: no writes"],
  under_replicated: ["warning", "under-replicated"],
};

export const hasQuorum = (view) => view.quorum.leaderId !== NO_LEADER;
/** While no partition is at risk, only a move can leave a replica out of sync. */
const describeSync = ({ health }) =>
  `is in sync${health.brokers.some((broker) => broker.outOfSyncCount > 0) ? ", except for those being moved" : ""}.`;

/** Returns a button that lists the partitions of {@code query}. */
export const createLookupLink = (className, text, query) =>
  setAttributes(createElement("button", className, text), { "data-query": query });

/** A long topic name is cut off, and the index stays visible. */
export const createPartitionName = (topic, index) =>
  createElement("span", "partition", createElement("span", "", topic), `-${index}`);

function classifyBroker(view, broker) {
  if (broker.state === "FENCED") return "fenced";
  if (!broker.isReachable) return "unreachable";
  if (broker.state === "SHUTTING_DOWN") return "shutting_down";
  if (!hasQuorum(view)) return "unknown";
  if (broker.isDiskFull) return "disk_full";
  if (broker.isSlow) return "slow";
  return broker.outOfSyncCount > 0 ? "catching_up" : "healthy";
}

function classifyController(view, peer) {
  if (peer.metadataOffset === null) return "unreachable";
  if (peer.id === view.quorum.leaderId) return "active";
  // A peer's last report may predate its replacement, so it counts only if nothing contradicts it.
  const activePeers = view.controllers.filter((other) => other.id !== view.nodeId && other.isActive);
  if (activePeers.includes(peer)) return hasQuorum(view) || activePeers.length > 1 ? "unknown" : "active";
  return hasQuorum(view) ? "standby" : "no_quorum";
}

function listProblems(view) {
  const { health, controllers } = view;
  const counts = { ...health.partitionCounts, under_replicated: health.underReplicatedCount };
  const listControllerIds = (role) => controllers.filter((peer) => classifyController(view, peer) === role).map((peer) => peer.id);
  const listBrokerIds = (condition) =>
    health.brokers.filter((broker) => classifyBroker(view, broker) === condition).map((broker) => broker.id);
  const describeNodes = (severity, ids, role, state) =>
    ids.length > 0 && [severity, `${formatQuantity(ids.length, role)} ${state}: ${formatIds(ids)}.`];
  const blockingIds = Object.keys(health.leaderless.blockedCountsByBrokerId);
  return [
    !hasQuorum(view) && ["error", `Controller ${view.nodeId} knows no active controller. Without one, no leader or ISR can change. ` +
      "This page shows the last known state and the current heartbeats."],
    ...Object.entries(CONDITIONS).map(([condition, [severity, effect]]) => counts[condition] > 0 &&
      [severity, `${formatQuantity(counts[condition], "partition")} ${effect}.`]),
    describeNodes("error", blockingIds, "broker", "must return before leaders can be elected"),
    describeNodes("error", listBrokerIds("unreachable"), "broker", "without heartbeats, but not fenced"),
    describeNodes("error", listBrokerIds("disk_full"), "broker", "refusing producers for lack of disk space"),
    describeNodes("warning", listBrokerIds("fenced"), "broker", "fenced"),
    describeNodes("warning", listBrokerIds("slow"), "broker", "slow, and relieved of leaderships"),
    describeNodes("warning", listControllerIds("unreachable"), "controller", "unreachable"),
    describeNodes("warning", listControllerIds("unknown"), "controller", "with an unknown role after an election"),
    health.brokers.length === 0 && ["warning", "No broker has registered."],
  ].filter(Boolean);
}

export function renderStatus(view) {
  const problems = listProblems(view);
  renderSection("status", ...(problems.length === 0
    ? [createElement("p", "healthy", `Healthy: every node runs, and every replica ${describeSync(view)}`)]
    : ["error", "warning"].map((severity) => {
      const texts = problems.filter((problem) => problem[0] === severity).map((problem) => problem[1]);
      return texts.length === 0 ? "" : createElement("p", severity, ...texts.map((text) => createElement("span", "", `${text} `)));
    })));
}

export function renderTotals(view, lag) {
  const { health, controllers, load } = view;
  const counts = health.partitionCounts;
  const describeShare = (count, totalCount) => [`${count} of ${totalCount}`, count < totalCount && "warning"];
  // Without a quorum, a count of 0 proves nothing.
  const describeFaults = (count, severity) => (count === 0 && !hasQuorum(view) ? ["unknown", "muted"] : [formatCount(count), count > 0 && severity]);
  const describeRate = (rate) => (load.brokers.length === 0 ? ["unknown", "muted"]
    : [(load.unreportedBrokerIds.length > 0 ? "≥ " : "") + formatByteRate(rate)]);
  const totals = {
    Brokers: describeShare(health.brokers.filter((broker) => broker.state === "ACTIVE" && broker.isReachable).length, health.brokers.length),
    Controllers: describeShare(controllers.filter((peer) => peer.metadataOffset !== null).length, controllers.length),
    Topics: [formatCount(health.topics.length)],
    Partitions: [formatCount(sumValues(Object.values(counts)))],
    "Not writable": describeFaults(sumValues(Object.values(counts)) - counts.healthy - counts.under_replicated, "error"),
    "Under-replicated": describeFaults(health.underReplicatedCount, "warning"),
    Groups: lag
      ? [(lag.unavailableOffsetsPartitionCount + lag.omittedRowCount > 0 ? "≥ " : "") + formatCount(new Set(lag.groups.map((group) => group.groupId)).size)]
      : ["unknown", "muted"],
    Produced: describeRate(load.total.bytesIn),
    Fetched: describeRate(load.total.bytesOut),
  };
  renderSection("totals", ...Object.entries(totals).map(([name, [value, severity]]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", severity || "", value))));
}

function createBrokerTile(view, broker) {
  const condition = classifyBroker(view, broker);
  return setAttributes(createLookupLink(`broker ${condition}`, broker.id, `broker ${broker.id}`), {
    title: `Broker ${broker.id} on ${broker.host}: ${formatCondition(condition)}\n` +
      `${broker.leaderCount} leaders, ${broker.replicaCount} replicas, ${broker.outOfSyncCount} out of sync`,
  });
}

export function renderBrokers(view) {
  const racks = [...Map.groupBy(view.health.brokers, (broker) => broker.rack)].sort(([first], [second]) => compareValues(first, second));
  renderSection("brokers", ...racks.map(([rack, brokers]) =>
    createElement("div", "rack",
      setAttributes(createElement("h3", "", rack || "no rack"), { title: rack }),
      createElement("div", "", ...brokers.map((broker) => createBrokerTile(view, broker))))));

  const findLoss = (broker) => view.failovers.find((failover) => failover.nodeId === broker.id && failover.currentPhase);
  const describeReason = (broker) => (broker.state === "FENCED"
    ? findLoss(broker)?.reason ?? "unknown: no running controller has recorded it"
    : "none of the reachable controllers receives its heartbeats");
  renderTable("down", {
    rows: view.health.brokers.filter((broker) => ["fenced", "unreachable"].includes(classifyBroker(view, broker))),
    columns: {
      Down: textColumn((broker) => broker.id, (broker) => createBrokerTile(view, broker)),
      Host: nameColumn((broker) => broker.host),
      Rack: nameColumn((broker) => broker.rack || "none"),
      Since: numberColumn((broker) => (broker.state === "FENCED" ? findLoss(broker)?.startMillis : null),
        (_, broker) => formatStart(findLoss(broker))),
      Heartbeats: textColumn((broker) => (broker.isReachable ? "arrive" : "none")),
      Reason: proseColumn(describeReason),
    },
  });
  const estimateMillisLeft = ({ catchUp }) => (catchUp.bytesPerSecond > 0 ? 1000 * catchUp.remainingBytes / catchUp.bytesPerSecond : null);
  renderTable("copying", {
    rows: view.load.brokers.filter((row) => row.catchUp.remainingBytes > 0),
    columns: {
      "Copying to broker": textColumn((row) => row.brokerId),
      Remaining: numberColumn((row) => row.catchUp.remainingBytes, formatBytes),
      Rate: numberColumn((row) => row.catchUp.bytesPerSecond, formatByteRate),
      "Time left": numberColumn(estimateMillisLeft, formatDuration),
    },
  });
}

export function renderControllers(view) {
  const getRole = (peer) => classifyController(view, peer);
  renderTable("quorum", {
    rows: view.controllers,
    emptyText: "The voters are not known yet.",
    notes: [`Epoch ${view.quorum.leaderEpoch}.`],
    columns: {
      Id: textColumn((peer) => peer.id),
      Address: nameColumn((peer) => peer.address),
      Role: textColumn(getRole, (peer) => createBadge(getRole(peer))),
      "Metadata offset": numberColumn((peer) => peer.metadataOffset),
      "Last contact": numberColumn((peer) => peer.lastContactMillis, (millis, peer) =>
        (peer.metadataOffset === null ? `${formatDuration(Math.max(0, view.timeMillis - millis))} ago` : "now")),
    },
  });
}

function createPartitionColumns(view) {
  const brokersById = new Map(view.health.brokers.map((broker) => [broker.id, broker]));
  const createTiles = (ids) => createElement("span", "tiles", ...ids.map((id) =>
    (brokersById.has(id) ? createBrokerTile(view, brokersById.get(id)) : `${id} `)));
  const getCondition = (row) => (row.condition === "healthy" && !hasQuorum(view) ? "unknown" : row.condition);
  return {
    Partition: nameColumn((row) => `${row.topic}-${row.index}`, (row) => createPartitionName(row.topic, row.index)),
    Condition: textColumn((row) => [...Object.keys(CONDITIONS), "healthy"].indexOf(row.condition), (row) => createBadge(getCondition(row))),
    Leader: textColumn((row) => row.leaderId, (row) => (row.leaderId === NO_LEADER ? "none" : `${row.leaderId}`)),
    Replicas: textColumn((row) => row.replicas.join(), (row) => createTiles(row.replicas)),
    ISR: textColumn((row) => row.isr.join(", ") || "none"),
    Hosts: proseColumn((row) => row.replicas.map((id) => brokersById.get(id)?.host ?? "unknown").join(", ")),
  };
}

/** Returns why {@code lookup} has no rows, or null if the controller knows that nothing matches. */
function describeUnknownLookup(view, lookup) {
  if (!lookup) return "Searching…";
  if (lookup.error) return `Unknown: the search failed (${lookup.error.message.trim()}).`;
  return hasQuorum(view) ? null : "Unknown without an active controller.";
}

/** {@code sortedLookup} replaces the view's rows once the user has sorted the table, and is null until then. */
export function renderPartitionsAtRisk(view, sortedLookup) {
  const counts = view.health.partitionCounts;
  const { Hosts, ...columns } = createPartitionColumns(view);
  const lookup = sortedLookup ??
    { partitions: view.health.partitionsAtRisk, matchCount: sumValues(Object.values(counts)) - counts.healthy };
  renderTable("partitions", {
    rows: lookup.partitions ?? [],
    totalCount: lookup.matchCount,
    isSorted: true,
    emptyText: describeUnknownLookup(view, lookup) ?? `Every replica ${describeSync(view)}`,
    columns,
  });
}

/** {@code lookup} is null without a query or an answer, and has only an error if its request failed. */
export function renderLookup(view, lookup, query) {
  Object.assign(document.getElementById("lookup-export"), {
    hidden: !lookup?.matchCount,
    href: `partitions.json?${new URLSearchParams({ query, all: true })}`,
  });
  renderTable("lookup", {
    rows: lookup?.partitions ?? [],
    totalCount: lookup?.matchCount,
    isSorted: true,
    emptyText: query ? describeUnknownLookup(view, lookup) ?? "No partition matches."
      : "Enter a topic or a partition, or click a broker or a topic.",
    columns: createPartitionColumns(view),
  });
}

function createFailoverRow(view, failover, longestStallMillis) {
  const timeline = createElement("div", "timeline");
  const labels = createElement("p", "legend");
  for (const phase of failover.phases) {
    const className = phase.name.split(" ")[0];
    const label = labels.appendChild(createElement("span", "phase", `${phase.name} ${phase.millis === null ? "unknown" : formatDuration(phase.millis)}`));
    if (isMeasuredStall(phase)) {
      timeline.appendChild(createElement("span", className)).style.width = `${(100 * phase.millis) / longestStallMillis}%`;
      label.prepend(createElement("span", `swatch ${className}`));
    }
  }
  if (failover.currentPhase) {
    labels.append(createElement("em", "phase",
      `${failover.currentPhase} continues, ${isStartUnknown(failover) ? "over " : ""}` +
      `${formatDuration(Math.max(0, view.timeMillis - failover.startMillis))} after the start`));
  }
  return createElement("article", "",
    createElement("time", "", formatStart(failover)),
    createElement("div", "", createElement("h3", "", failover.title),
      createNote(failover.detail + (failover.reason ? ` Reason: ${failover.reason}` : ""))),
    createElement("div", "", timeline, labels));
}

export function renderFailovers(view) {
  const longestStallMillis = Math.max(1, ...view.failovers.map((failover) =>
    sumValues(failover.phases.filter(isMeasuredStall).map((phase) => phase.millis))));
  renderSection("failovers",
    createNote(view.failovers.length === 0 ? "The running controllers have seen none."
      : `The latest ${view.failovers.length} that the running controllers have seen.`),
    ...view.failovers.map((failover) => createFailoverRow(view, failover, longestStallMillis)));
}
