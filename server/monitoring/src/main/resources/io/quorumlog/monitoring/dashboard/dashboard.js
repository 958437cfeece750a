// Renders dashboard.json. Names come from clients, so they enter the page only as text nodes.
const REFRESH_INTERVAL_MILLIS = 2000;
const MAX_ROW_COUNT = 200;
const NO_LEADER = -1;
// The phases during which some partitions cannot be written, or no metadata can change.
const STALL_PHASES = new Set(["detection", "detection and commit", "commit", "handover", "election"]);

let view;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

const renderSection = (id, ...children) => document.getElementById(id).replaceChildren(...children);
const createNote = (text) => createElement("p", "note", text);
const createBadge = (kind) => createElement("span", `badge ${kind}`, kind.replaceAll("_", " ").replace("isr", "ISR"));
const formatCount = (count) => count.toLocaleString("en-US");
const formatDuration = (millis) =>
  millis >= 1000 ? `${(millis / 1000).toFixed(1)} s` : `${millis.toFixed(millis < 10 ? 1 : 0)} ms`;
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Each column is a heading and a function from a row to a number, a string or an element. */
function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createNote(emptyText);
  const getters = Object.values(columns);
  const classNames = getters.map((getCell) => (typeof getCell(rows[0]) === "number" ? "number" : ""));
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) =>
      createElement(tag, classNames[index], typeof cell === "number" ? formatCount(cell) : cell)));
  const table = createElement("table", "",
    createElement("thead", "", createRow("th", Object.keys(columns))),
    createElement("tbody", "", ...rows.slice(0, MAX_ROW_COUNT).map((row) =>
      createRow("td", getters.map((getCell) => getCell(row))))));
  if (rows.length > MAX_ROW_COUNT) table.createCaption().append(`${MAX_ROW_COUNT} of ${formatCount(rows.length)} rows`);
  return table;
}

function filterRows(inputId, rows, getText) {
  const query = document.getElementById(inputId).value.toLowerCase();
  return rows.filter((row) => getText(row).toLowerCase().includes(query));
}

function renderTotals({ health, lag }) {
  const counts = health.partitionCounts;
  const activeCount = health.brokers.filter((broker) => broker.state === "ACTIVE").length;
  const blockingIds = Object.keys(health.leaderless.blockedCountsByBrokerId);
  const totals = [
    ["Active brokers", `${activeCount} of ${health.brokers.length}`, activeCount < health.brokers.length && "warning"],
    ["Partitions", formatCount(sumValues(Object.values(counts)))],
    ["Under-replicated", formatCount(counts.under_replicated), counts.under_replicated && "warning"],
    ["Below minimum ISR", formatCount(counts.below_min_isr), counts.below_min_isr && "error"],
    ["Leaderless", formatCount(counts.leaderless), counts.leaderless && "error"],
    ...(blockingIds.length > 0 ? [["Waiting for brokers", blockingIds.join(", "), "error"]] : []),
    ["Groups", formatCount(new Set(lag.groups.map((group) => group.groupId)).size)],
  ];
  renderSection("totals", ...totals.map(([name, value, severity]) =>
    createElement("div", severity || "", createElement("dt", "", name), createElement("dd", "", value))));
}

function createBrokerTile(broker) {
  const condition =
    broker.state !== "ACTIVE" ? broker.state.toLowerCase() : broker.outOfSyncCount > 0 ? "catching_up" : "healthy";
  const tile = createElement("span", `broker ${condition}`, broker.id);
  tile.title = `Broker ${broker.id} on ${broker.host}: ${condition.replace("_", " ")}\n` +
    `${broker.leaderCount} leaders, ${broker.replicaCount} replicas, ${broker.outOfSyncCount} out of sync`;
  return tile;
}

function renderBrokers({ health }) {
  const racks = [...Map.groupBy(health.brokers, (broker) => broker.rack)]
    .sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }));
  renderSection("brokers", ...racks.map(([rack, brokers]) =>
    createElement("div", "rack",
      createElement("h3", "", rack || "no rack"),
      createElement("div", "", ...brokers.map(createBrokerTile)))));
}

function renderQuorum({ nodeId, quorum, timeMillis }) {
  const isLeader = quorum.leaderId === nodeId;
  const columns = {
    Id: (voter) => `${voter.nodeId}`,
    Address: (voter) => `${voter.endpoint.host}:${voter.endpoint.port}`,
    Role: (voter) => createBadge(voter.nodeId === quorum.leaderId ? "active" : "standby"),
  };
  if (isLeader) {
    columns["Log end"] = (voter) => (voter.endOffset < 0 ? "unknown" : formatCount(voter.endOffset));
    columns["Last contact"] = (voter) =>
      voter.lastContactMillis < 0 ? "never" : `${formatDuration(Math.max(0, timeMillis - voter.lastContactMillis))} ago`;
  }
  renderSection("quorum", createTable(quorum.voters, "No voters are known.", columns),
    createNote(`Epoch ${quorum.leaderEpoch}, commit offset ${formatCount(quorum.commitOffset)}.` +
      (isLeader ? "" : " Only the active controller knows the others' progress.")));
}

function renderPartitions({ health }) {
  renderSection("partitions", createTable(health.partitionsAtRisk, "Every replica is in sync.", {
    Partition: (partition) => `${partition.topic}-${partition.index}`,
    Condition: (partition) => createBadge(partition.condition),
    Leader: (partition) => (partition.leaderId === NO_LEADER ? "none" : `${partition.leaderId}`),
    Replicas: (partition) => partition.replicas.join(", "),
    ISR: (partition) => partition.isr.join(", "),
  }));
}

function createFailoverRow(failover, longestStallMillis) {
  const timeline = createElement("div", "timeline");
  const labels = createElement("p", "legend");
  for (const phase of failover.phases) {
    const className = phase.name.split(" ")[0];
    if (STALL_PHASES.has(phase.name)) {
      const segment = timeline.appendChild(createElement("span", className));
      segment.style.width = `${(100 * phase.millis) / longestStallMillis}%`;
      labels.append(createElement("span", `swatch ${className}`));
    }
    labels.append(createElement("span", "phase", `${phase.name} ${formatDuration(phase.millis)}`));
  }
  if (failover.currentPhase) labels.append(createElement("em", "", `${failover.currentPhase} continues`));
  return createElement("article", "",
    createElement("time", "", new Date(failover.startMillis).toLocaleString("sv")),
    createElement("div", "", createElement("h3", "", failover.title), createNote(failover.detail)),
    createElement("div", "", timeline, labels));
}

function renderFailovers({ failovers }) {
  const longestStallMillis = Math.max(1, ...failovers.map((failover) =>
    sumValues(failover.phases.filter((phase) => STALL_PHASES.has(phase.name)).map((phase) => phase.millis))));
  renderSection("failovers", ...(failovers.length === 0
    ? [createNote("There has been none since this controller started.")]
    : failovers.map((failover) => createFailoverRow(failover, longestStallMillis))));
}

function renderTopics({ health, lag }) {
  const recordCounts = new Map(Object.entries(lag.endOffsetSumsByTopic));
  const table = createTable(filterRows("topic-filter", health.topics, (topic) => topic.name), "No topics.", {
    Name: (topic) => topic.name,
    Partitions: (topic) => topic.partitionCount,
    Replicas: (topic) => topic.replicationFactor,
    "At risk": (topic) => topic.unhealthyCount,
    "Records written": (topic) =>
      recordCounts.has(topic.name) ? formatCount(recordCounts.get(topic.name)) : "unknown",
  });
  renderSection("topics", table);
}

function formatLag({ lag, minLag, maxLag }) {
  if (lag !== null) return formatCount(lag);
  if (maxLag !== null) return `unknown (${formatCount(minLag)} to ${formatCount(maxLag)})`;
  return minLag > 0 ? `unknown (at least ${formatCount(minLag)})` : "unknown";
}

function renderGroups({ lag }) {
  const rows = filterRows("group-filter", lag.groups, (group) => `${group.groupId} ${group.topic}`);
  renderSection("groups",
    lag.unavailableOffsetsPartitionCount > 0
      ? createNote(`Groups may be missing: ${lag.unavailableOffsetsPartitionCount} partitions of the offsets topic are unavailable.`)
      : "",
    createTable(rows, lag.unavailableOffsetsPartitionCount > 0 ? "No group is known." : "No group has committed offsets.", {
      Group: (group) => group.groupId,
      Topic: (group) => group.topic,
      Lag: formatLag,
      "Worst partition": (group) => (group.lag === null ? "unknown" : formatCount(group.maxPartitionLag)),
    }));
}

function renderView() {
  for (const render of [renderTotals, renderBrokers, renderQuorum, renderPartitions, renderFailovers, renderTopics, renderGroups]) {
    render(view);
  }
}

function setStatus(text, isError) {
  renderSection("status", text);
  document.getElementById("status").className = isError ? "error" : "";
}

async function refreshView() {
  try {
    const response = await fetch("dashboard.json", { signal: AbortSignal.timeout(15_000) });
    if (!response.ok) throw new Error(await response.text());
    view = await response.json();
    renderView();
    const isLeaderless = view.quorum.leaderId === NO_LEADER;
    setStatus(`Controller ${view.nodeId}, ${new Date(view.timeMillis).toLocaleTimeString("sv")}` +
      (isLeaderless ? ". It knows no active controller, so this view may be stale." : ""), isLeaderless);
  } catch (error) {
    setStatus(`This view is stale: ${error.message}`, true);
  }
  // A hidden page gets no animation frames, so it stops polling.
  setTimeout(() => requestAnimationFrame(refreshView), REFRESH_INTERVAL_MILLIS);
}

document.addEventListener("input", () => view && renderView());
refreshView();
