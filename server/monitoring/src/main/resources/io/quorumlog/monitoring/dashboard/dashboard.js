// Polls the controller, and renders the sections from its latest answers.
import { changeSortOrder, createElement, formatTime, renderSection } from "./elements.js";
import {
  renderBrokers, renderControllers, renderFailovers, renderLookup, renderPartitionsAtRisk, renderStatus, renderTotals,
} from "./health.js";
import { renderBalancer, renderGroups, renderLoad, renderTopics } from "./traffic.js";

const VIEW_INTERVAL_MILLIS = 1000;
const VIEW_TIMEOUT_MILLIS = 2500;
const DETAIL_INTERVAL_MILLIS = 5000;
const LAG_TIMEOUT_MILLIS = 10_000;

const lookupInput = document.getElementById("lookup-query");
// The last view stays on the page, marked as stale, while viewError is set. The others are null while unknown.
let view = null;
let viewError = null;
let lag = null;
let lookup = null;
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
  renderPartitionsAtRisk(view);
  renderLookup(view, lookup, lookupInput.value.trim());
  renderLoad(view);
  renderBalancer(view, balancer);
  renderFailovers(view);
  renderTopics(view, lag);
  renderGroups(lag);
}

async function refreshLookup() {
  const query = lookupInput.value.trim();
  const result = query
    ? await fetchJson(`partitions.json?${new URLSearchParams({ query })}`, VIEW_TIMEOUT_MILLIS).catch(() => null)
    : null;
  if (query === lookupInput.value.trim()) lookup = result;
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
