// Polls the controller, and renders the sections from its latest answers.
import { changeSortOrder, createElement, formatTime, getSortParameter, renderSection } from "./elements.js";
import {
  renderBrokers, renderControllers, renderFailovers, renderLookup, renderPartitionsAtRisk, renderStatus, renderTotals,
} from "./health.js";
import { renderBalancer, renderGroups, renderLoad, renderTopics } from "./traffic.js";

const VIEW_INTERVAL_MILLIS = 1000;
const VIEW_TIMEOUT_MILLIS = 2500;
const DETAIL_INTERVAL_MILLIS = 5000;
const LAG_TIMEOUT_MILLIS = 10_000;

const lookupInput = document.getElementById("lookup-query");
const lookupsByTableId = new Map();
// The last view stays on the page, marked as stale, while viewError is set. The others are null while unknown.
let view = null;
let viewError = null;
let lag = null;
let balancer = null;

async function fetchJson(path, timeoutMillis) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMillis) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function renderPage() {
  document.querySelector("main").classList.toggle("stale", viewError !== null);
  if (viewError) {
    renderSection("status", createElement("p", "error",
      `This controller does not answer (${viewError.message.trim()}), so the cluster's state is unknown. ` +
      (view ? `The view below is stale: it dates from ${formatTime(view.timeMillis)}. ` : "") + "Open the dashboard of another controller."));
  }
  if (!view) return;
  if (!viewError) renderStatus(view);
  renderSection("source", `Controller ${view.nodeId}, ${formatTime(view.timeMillis)}`);
  renderTotals(view, lag);
  renderBrokers(view);
  renderControllers(view);
  renderPartitionsAtRisk(view, getLookup("partitions"));
  renderLookup(view, getLookup("lookup"), lookupInput.value.trim());
  renderLoad(view);
  renderBalancer(view, balancer);
  renderFailovers(view);
  renderTopics(view, lag);
  renderGroups(lag);
}

/** The query of each table that is filled from partitions.json. The view itself has the unsorted partitions at risk. */
const getQueries = () => ({ lookup: lookupInput.value.trim(), partitions: getSortParameter("partitions") && "at risk" });

/** Returns the answer to the current query of {@code tableId}, or null if there is none. */
function getLookup(tableId) {
  const lookup = lookupsByTableId.get(tableId);
  return lookup?.query === getQueries()[tableId] ? lookup : null;
}

async function refreshLookup() {
  await Promise.all(Object.entries(getQueries()).filter(([, query]) => query).map(async ([tableId, query]) => {
    const sort = getSortParameter(tableId);
    const result = await fetchJson(`partitions.json?${new URLSearchParams({ query, sort })}`, VIEW_TIMEOUT_MILLIS)
      .catch((error) => ({ error }));
    if (query === getQueries()[tableId] && sort === getSortParameter(tableId)) lookupsByTableId.set(tableId, { query, ...result });
  }));
}

async function refreshView() {
  try {
    view = await fetchJson("dashboard.json?lag=false", VIEW_TIMEOUT_MILLIS);
    viewError = null;
    await refreshLookup();
  } catch (error) {
    viewError = error;
  }
}

async function refreshLag() {
  lag = await fetchJson("lag.json", LAG_TIMEOUT_MILLIS).catch(async () => {
    // A stale page keeps its last lag. The view may not have failed yet.
    await refreshView();
    return viewError ? lag : null;
  });
}

async function refreshBalancer() {
  balancer = await fetchJson("balancer.json", VIEW_TIMEOUT_MILLIS).catch(() => null);
}

async function repeatRefresh(refresh, intervalMillis) {
  await refresh();
  // A hidden page gets no animation frames, so it stops polling.
  setTimeout(() => requestAnimationFrame(() => repeatRefresh(refresh, intervalMillis)), intervalMillis);
  renderPage();
}

document.addEventListener("input", async (event) => {
  if (event.target === lookupInput) await refreshLookup();
  renderPage();
});

document.addEventListener("click", async ({ target }) => {
  const link = target.closest("[data-query]");
  if (target.matches("button.sort")) {
    changeSortOrder(target);
    if (target.closest("[id]").id in getQueries()) await refreshLookup();
    renderPage();
  } else if (link) {
    lookupInput.value = link.dataset.query;
    await refreshLookup();
    renderPage();
    lookupInput.closest("section").scrollIntoView({ block: "nearest" });
  }
});

repeatRefresh(refreshView, VIEW_INTERVAL_MILLIS);
repeatRefresh(refreshLag, DETAIL_INTERVAL_MILLIS);
repeatRefresh(refreshBalancer, DETAIL_INTERVAL_MILLIS);
